# LEASE10: a mount's `sendfile` missed its own append, if that had raced another mount's

**Found by** an independent model-run test of the leases, before their release.

**How it showed.** In up to 1% of the rounds, the copy ended before the mount's own record.

**Cause.** The append went to the stored size, but the kernel extended its size only from the offset that it had chosen.

**Fix.** If the two differ, the mount refreshes the kernel's size and pages before it replies.

**Cost.** One more read for such an append.

**Test.** `test_a_mount_sees_its_own_append_that_raced_another`.
