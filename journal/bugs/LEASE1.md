# LEASE1: a synced store was lost after another mount's `mmap`, `close`, store and `munmap`

**Found by** an independent model-run test of the leases, before their release.

**How it showed.** A job stored `busy` in that way and exited. Another mount then stored `done` over its cached `idle`, and the file had `dony`.

**Cause.** Only `fsync`, `close` and unlocks waited for the leases of [FS1](FS1.md), and none followed the store.

**First fix.** The last writeback of a file delayed its reply, for which `munmap` waits. It did so for at most 1 s, because the kernel had 12 slots for all writebacks, and not
during a refresh, because two mounts would have waited for each other.

**Fix.** [USER2](USER2.md) has removed that limit, so writebacks wait until each other mount has acknowledged or lost its lease. From its ninth page on, a refresh skips the wait if a later page is dirty.
Two mounts that wait for each other use the partial acknowledgments of [LEASE2](LEASE2.md).

**What remains.** `fuse_vma_close` sends no request of its own, and in Linux 6.12 it does not wait for the reply to a writeback.
If two mounts write back over 64 of the same pages at once, each can keep stale ones until its refresh ends. The error of LEASE2 would hit programs that share those pages but no byte.
Waiting up to 2 s for either mount to get below the limit made a concurrent `msync` of 2,048 such pages take 3 to 5 s instead of 0.6 s, so it was removed.

**Cost.** Two more durable updates per group of writebacks, if another mount has the file open. `munmap` waits up to `--client-timeout` for a dead one.

**Tests.** `test_munmap_waits_for_a_paused_mount`, `test_each_of_many_munmap_calls_waits_for_a_paused_mount`, `test_a_mapping_sees_the_stores_before_a_munmap`, and
`test_a_mapping_sees_a_munmap_during_a_large_writeback`, an expected failure.

**Outcome.** A writable shared mapping now fails with `ENODEV`, so no writeback exists. See [mount-without-dirty-pages.md](../mount-without-dirty-pages.md).
