# W14: with a read lease, a stopped clock gives stale reads

**Status.** Fixed by the deletion of read leases. No fix keeps the lease.

**Found by** a review of the documented limits against the promises.

**Symptom.** With `lease_duration` set, the primary's machine is paused with its clock. Another primary commits an
update. The first resumes and answers a read with old bytes.

**Cause.** The primary measures the lease on its own clock and asks no follower. Leases are off by default.

**Why it cannot be fixed.** In one run the machine is paused, with all its clocks, just after a renewal. In another it is
not paused. The primary has the same messages and clock readings when the read arrives, but only the second run may
answer it without asking a follower, which is all that the setting is for.

**Failed attempt.** Confirming every read with a majority despite the lease passed the test below. It failed
`ReadConfirmationTest.PrimaryWithoutQuorumAnswersNoReadAfterItsLease`, which needs an answer within the lease, and left
the setting only its cost. It was withdrawn; leaving `lease_duration` unset has the same effect.

**Test.** Expected to fail: `RecoveryKnownBugsTest.PrimaryWithALeaseAndAStoppedClockServesNoOldBytes`. It covers a
stopped clock, not a slow one.

**Outcome.** `lease_duration` and that test are deleted. `DataMapTest.ResumedPrimaryAnswersNothing` runs the same fault. `client_confirms_reads` saves the round trip without a clock.
