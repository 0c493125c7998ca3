# LEASE2: with `--page-cache`, a write did not wait for a mount that was writing too

**Found by** an independent model-run test of the leases, before their release.

**How it showed.** After the write had returned, a store on the other mount was lost as in [FS1](FS1.md), in up to 5% of the rounds.

**Cause.** `fuse_fill_write_pages` keeps a partly written page locked until the reply, which blocks an invalidation. To avoid a deadlock, the earlier of two such writes skipped the other mount.

**Fix.** Such a page is not filled, so the mount drops all other pages and acknowledges. It knows that a page is not filled if it has no copy of it, or after the invalidation has waited for 250 ms.
A descriptor with `O_WRONLY`, whose pages have no copies, bypasses the page cache.

**Truncations.** Two concurrent ones skipped each other in the same way, with default options. `fuse_do_setattr` suspends writebacks before its request, so if both mounts have
dirty pages, neither can drop its pages until one call returns. A first fix only delayed the skip by 500 ms.

Such a mount now says in its lease that it is blocked. If it waits for another blocked one, it compares its page copies with the file, and invalidates each stale page on its own thread.
`invalidate_inode_pages2_range` drops a clean page, and keeps a dirty one unmapped and locked while it waits. The mount then acknowledges partially, which only a blocked mount accepts.
Beyond 64 dirty and stale pages, it marks the rest after 2 s, and their writebacks give `EIO` as after a lost lease.

Writing the new bytes into the pages with `FUSE_NOTIFY_STORE` was rejected on paper: Linux 6.12 has already copied a queued writeback, whose old bytes would then look like stores.

**Cost.** Such truncations still take 500 ms, and read the cached part of the file once.

**Tests.** `test_a_store_into_one_of_many_stale_dirty_pages_is_not_lost_silently`, `test_a_store_follows_concurrent_truncations_with_dirty_pages`, `test_a_store_follows_concurrent_truncations`, `test_a_write_waits_for_a_mount_that_writes_too`.
