# PAGE2: a mount lost its lease during its own slow `ftruncate`

**Found by** an independent model-run test of the fixes of the mount's leases.

**How it showed.** `msync` gave `EIO` although the store was written.

**Cause.** The kernel suspends the mount's writebacks during the truncation, so it acknowledged nothing, and another mount revoked its lease after 10 s.

**Fix.** A wait that blocks its own mount's acknowledgment reports progress on that lease. [LEASE2](LEASE2.md) explains how two such waits end.

**Cost.** The other mount's update waits until the truncation returns.

**Tests.** `test_a_truncating_mount_keeps_its_lease`, `test_a_mapping_sees_a_write_during_a_truncation_of_its_mount`.
