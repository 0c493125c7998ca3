# W14: with a read lease, a stopped clock gives stale reads

**Status.** Open. No fix has been attempted yet.

**Found by** a review of the documented limits against the promises.

**Symptom.** With `lease_duration` set, the primary's machine is paused with its clock. Another primary commits an
update. The first resumes and answers a read with old bytes.

**Cause.** The primary measures the lease on its own clock and asks no follower. Leases are off by default.

**Possible fix, untested.** Confirm every read with a majority, as the default does. That removes the benefit of the
setting.

**Test.** Expected to fail: `RecoveryKnownBugsTest.PrimaryWithALeaseAndAStoppedClockServesNoOldBytes`. It covers a
stopped clock, not a slow one.
