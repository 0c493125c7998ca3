# FY1: beside a truncation on the same mount, a copy had the old length and only zeros

**Found by** an independent model-run test of the clients and the mount.

**How it showed.** `cp` exited with 0 and wrote 20,000 zeros, while the truncating process waited for a core.

**Cause.** The mount lowered its bound of the kernel's size when it sent the reply. The kernel applies that reply only when the caller runs again, and padded an empty fill to its old size.

**Fix.** `KernelInode::unapplied_size` keeps the old bound until the reply is known to be applied. A short fill below it verifies the kernel's size, and gives `ESTALE` after 1 s without success.

**Cost.** The first short fill after a truncation takes two helper calls.

**Test.** `test_a_truncation_on_the_same_mount_shows_no_zeros`, `KernelCacheTest.AShortFillChecksThatTheKernelHasAppliedATruncation`.
