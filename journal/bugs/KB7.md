# KB7: a node serves old bytes from old disks (partly open)

**Found by** a review of the documented limits against the promises.

**How it showed.** Every replica of a node returns to a state before a durable update, and the node serves. (a) No witness is
left. (c) Only a client has seen the update, and other clients read old bytes. (e) The replicas' memory is reverted too.
[KB7b](KB7b-REC7.md) has case (b), and [FORCE3](FORCE3.md) case (d).

**Cause.** (a) See below. (c) A client could forge its claim, so a claim stopped nothing. (e) Only elections compared a log with the
known persisted LSN.

**Fix.** (c) A primary authenticates each persisted LSN that it reports to a client, and the manager stops the node on a claim with that proof.
(e) The manager starts an election if a serving primary's log ends below a persisted LSN that the primary has reported.

**What remains.** (a) In one run an update becomes durable, every process that saw it ends, and the disks are reverted. In another there is
no update and no revert. All surviving bytes are equal, and the second run must serve. The same holds in (c) until the client reaches
the manager: a node that waited for every client that may exist would never restart.
In (e) the reverted replicas are in a valid earlier state,
and may serve without a manager. The check also misses a log that regains its length before the next report; that is a limit of
the check, and nothing better was tried.

**Cost.** One HMAC per advance of the persisted LSN, and up to 10 bytes in a client's first reply after it.

**Test.** `OldDiskTest.ProofOfAClientStopsTheNodeUntilRecoveryIsForced`, `ClaimWithoutAValidProofStopsNothing`,
`RecoveryKnownBugsTest.RunningPrimaryBelowItsReportedPersistedLsnIsFenced`. The simulator cannot revert a process, so the last one
raises the LSNs in a report instead. `OldDiskWithoutAWitnessServesNoOldBytes` is an expected failure.
