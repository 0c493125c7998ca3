# PAGE2: a mount loses its lease during its own slow `ftruncate` (open)

**Found by** an independent model-run test of the fixes of the mount's leases.

**How it showed.** `msync` gave `EIO` although the store was written.

**Cause.** By reading: the kernel suspends the mount's writebacks during the truncation, so it acknowledges nothing, and another mount revokes its lease after 10 s.

**Fix.** None was tried, for lack of time. A waiting truncation could report progress on its lease.

**Cost.** None yet.

**Test.** `test_a_truncating_mount_keeps_its_lease` and `test_a_mapping_sees_a_write_during_a_truncation_of_its_mount`, expected failures.
