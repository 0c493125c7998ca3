# LEASE2: with `--page-cache`, a write did not wait for a mount that was writing too

**Found by** an independent model-run test of the leases, before their release.

**How it showed.** After the write had returned, a store on the other mount was lost as in [FS1](FS1.md), in up to 5% of the rounds.

**Cause.** `fuse_fill_write_pages` keeps a partly written page locked until the reply, which blocks an invalidation. To avoid a deadlock, the earlier of two such writes skipped the other mount.

**Fix.** Such a page is not filled, so the mount drops all other pages and acknowledges. It knows that a page is not filled if it has no copy of it, or after the invalidation has waited for 250 ms.
A descriptor with `O_WRONLY`, whose pages have no copies, bypasses the page cache.

Two concurrent truncations skipped each other in the same way, with default options. The earlier one now does so only after 500 ms.

**What remains.** If both mounts have dirty pages, that time always passes: `fuse_do_setattr` suspends writebacks before its request, so neither mount can drop its pages
until one call returns. A store can be lost until the other has finished its refresh.

**Cost.** That delay.

**Tests.** `test_a_store_follows_concurrent_truncations_with_dirty_pages`, an expected failure, `test_a_store_follows_concurrent_truncations`, `test_a_write_waits_for_a_mount_that_writes_too`.
