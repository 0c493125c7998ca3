# LEASE15: a mount that stopped with thousands of open files made writers wait for its expiry

**Found by** an independent model-run test of the leases, before their release.

**How it showed.** Writes on another mount took 11 s.

**Cause.** A shutdown gives up after 2 s, and freed the client's record last.

**Fix.** It frees the record right after its locks. Any client may then release the remaining leases.

**Cost.** None.

**Test.** `LeaseTest.AnUnfinishedShutdownLeavesNoLeaseThatNeedsAnExpiry`.
