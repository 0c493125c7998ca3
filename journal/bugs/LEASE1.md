# LEASE1: a synced store was lost after another mount's `mmap`, `close`, store and `munmap`

**Found by** an independent model-run test of the leases, before their release.

**How it showed.** A job stored `busy` in that way and exited. Another mount then stored `done` over its cached `idle`, and the file had `dony`.

**Cause.** Only `fsync`, `close` and unlocks waited for the leases of [FS1](FS1.md), and none followed the store.

**Fix.** Each writeback is announced, and the last one of a file delays its reply, for which `munmap` waits.

**What remains.** `fuse_vma_close` sends no request of its own, and a writeback does not show its cause. It must not block an invalidation or the kernel's few
background slots, so it waits for at most 1 s, and not during a refresh of the file. Linux 6.12 does not wait for the reply at all.

**Cost.** Two more durable updates per group of writebacks, if another mount has the file open.

**Tests.** `test_a_mapping_sees_the_stores_before_a_munmap`, and `test_a_store_follows_the_munmap_of_another_mount`, an expected failure.
