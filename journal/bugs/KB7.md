# KB7: a node serves old bytes from old disks

**Status.** Open. No fix has been attempted yet.

**Found by** a review of the documented limits against the promises.

**Symptom.** Every replica of a node returns to a state before a durable update, and the node serves. (a) No witness is
left. (c) Only a client has seen the update, and other clients read old bytes. (d) Reverted managers reuse a ballot, and
a client that was idle meanwhile gets no error. (e) The replicas' memory is reverted too. Case (b), a late witness, has
its own entry.

**Cause.** (a) The surviving state equals that of a run without the update. (c) A client could forge its claim, so a
claim stops nothing. (d) Records are identified by LSN alone, so a ballot that is used twice is not detected. (e) Only
elections compare a log with the known persisted LSN.

**Possible fix, untested.** (a) None is known. (c) Stop the node on a persisted LSN that a server has authenticated. (d)
Store a random term id with each ballot, and stop the node on a mismatch. (e) Fence a primary that reports an LSN below
the known persisted one; that misses a primary that has passed it again.

**Test.** Expected to fail: `RecoveryKnownBugsTest.OldDiskWithoutAWitnessServesNoOldBytes`,
`RecoveryKnownBugsTest.OldDiskThatAClientHasDetectedServesNoOtherClient`,
`RecoveryKnownBugsTest.IdleClientDetectsALossInAReusedBallot`,
`RecoveryKnownBugsTest.RunningPrimaryBelowItsReportedPersistedLsnIsFenced`. The simulator cannot revert a process, so
the test of (e) raises the LSNs in one report to the manager instead.
