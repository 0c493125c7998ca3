# LEASE13: a truncation above 32 MiB stopped midway, and its error said that it had committed

**Found by** an independent model-run test of the leases, before their release.

**How it showed.** With a paused mount and a short `timeout`, the library left 68 of 100 MiB.

**Cause.** Each step waited for the leases, and a timeout ended the remaining steps.

**Fix.** Only the last step waits.

**Cost.** None.

**Test.** `LeaseTest.ALargeTruncationWaitsOnlyAfterItsLastStep`.
