# KB7: a node serves old bytes from old disks (partly open)

**Found by** a review of the documented limits against the promises.

**How it showed.** Every replica of a node returns to a state before a durable update, and the node serves. (a) No witness is
left. (c) Only a client has seen the update, and other clients read old bytes. (e) The replicas' memory is reverted too.
[KB7b](KB7b-REC7.md) has case (b), and [FORCE3](FORCE3.md) case (d).

**Cause.** (a) See below. (c) A client could forge its claim, so a claim stopped nothing. (e) Only elections compared a log with the
known persisted LSN.

**Fix.** (c) A primary authenticates each persisted LSN that it reports to a client, and the manager stops the node on a claim with that proof.
(e) The manager starts an election if a serving primary's log ends below a persisted LSN that the primary has reported.
A log can regain its length before that report, so each replica also reports its persisted LSN as of the manager's last answer, which it cannot advance alone.
The manager returns the highest such value, and a primary that has a lower one reports the revert.
It also returns the persisted LSN of the previous report, and a primary that never sent that LSN does the same. The node then waits, as in [LOCK6](LOCK6.md).

An independent model-run test that reverted a real process found that the forced recovery then took the disk for current, and committed an aborted update (BACK1).
Reverted memory now has its own evidence, which aborts open votes.

**What remains.** (a) In one run an update becomes durable, every process that saw it ends, and the disks are reverted. In another there is
no update and no revert. All surviving bytes are equal, and the second run must serve. The same holds in (c) until the client reaches
the manager: a node that waited for every client that may exist would never restart.
In (e), compare a run in which the replicas commit an update and are then reverted with one in which they are merely paused from the snapshot on.
If no report lies between, or the manager restarts and the log regains its length, the replicas' memory and every LSN that the manager can compare fit both, and the second run must serve.
If exactly one report lies between, the check misses a primary that reports the same LSN again, or whose first answer from the manager is lost.
The check also misses a primary that regains the length and crashes before it reaches the manager, because the value is only in its memory (BACK5). Nothing was tried.

**Cost.** One HMAC per advance of the persisted LSN, and up to 10 bytes in a client's first reply after it. 9 bytes per report and 16 per answer.

**Test.** `OldDiskTest.ProofOfAClientStopsTheNodeUntilRecoveryIsForced`, `ClaimWithoutAValidProofStopsNothing`,
`RecoveryKnownBugsTest.RunningPrimaryBelowItsReportedPersistedLsnIsFenced`, `RevertWithinTwoReportIntervalsIsDetected` and `PrimaryThatHasRegainedItsLogLengthIsFenced`. The simulator cannot revert a process, so the last three
raise the LSNs in a report instead. `OldDiskWithoutAWitnessServesNoOldBytes` and `RevertBeforeACrashIsDetected` are expected failures.

**Outcome.** An [attempt to refute these arguments](../impossibility-arguments.md) found that a restart of the manager leaves enough evidence, and that the revert of only the primary diverged its copy. It lists what is fixed and what remains.
A restart now [polls the clients](../client-witnesses.md), so case (c) remains only for a client that does not answer in time.

The remainder of (e) is closed by [a running digest of the log](../log-digests.md), which replaces the LSN checks above. Only a revert without a witness remains.

**Reads that a proxy confirms.** A primary that was reverted in less than `primary_timeout` kept valid tags. Each voter now publishes the end of its log beside its tag, and its proxy that of the batches which the host journal holds.
The client uses a reply only if that record is persisted according to the reply, or ends a batch whose digest the reply has. An LSN alone was rejected, because a reverted primary can regain its length.
The cost is 12 bytes per confirmation, up to 32 per reply, and a repeated read whenever a batch overtakes a reply: none of 500 in a simulation with updates, and not measured between real hosts. A voter that has received nothing since the snapshot is no witness, as with a read round.
The tests are `TagsConfirmNoReadOfAPrimaryThatLacksARecord`, `TagsConfirmNoReadOfAPrimaryThatHasRegainedItsLogLength` and `QuorumCheckSeesTheBatchesThatOnlyTheProxyHas`.
