# SCOPE3: after a cluster has served from a snapshot, a forced recovery can abort durable updates that its disks hold

**Found by** model-written simulated tests of the fix of [SCOPE1](SCOPE1.md). Only the case of SCOPE1 was run on real processes.

**How it showed.** A cluster crashes just after a durable two-node update. Disks from both sides of a revert then meet, and `force-recovery` aborts the update on both nodes.

**Cause.** Once a server has evidence of the revert, the recovery aborts every attempt that no participant has committed.

**What no fix can decide.** Each case has a second run that leaves the same open votes, failure entries and witnesses, but in which the client has an abort. The recovery serves that run.

| Case | The second run | Its test |
|---|---|---|
| The kept disks continue the snapshot, and lack later records of its ballot. | The client lacks a vote and revokes the other. The kept disks are from before that revocation, and the manager that saw it has the other history's disk. | `RevokedVoteAfterAnEarlierLossDoesNotCommit` |
| The current disks return, but the snapshot has served in a later ballot. | The crash loses the replies. The client asks the snapshot's primaries, which have no vote and answer "aborted". | `UpdateThatALaterBallotOfOldDisksAbortedDoesNotCommit` |
| Both histories have used one or more of the same ballots. | As in the first case | `RevokedUpdateWithoutAWitnessDoesNotCommit` |

**Attempts.** Each kept the durable update in the simulated test of its case. None is included.

1. A second acceptance aborted only the votes up to the incomplete ballot. It trusts the later ballots without a witness, which is the cause of [NEXT1](NEXT1.md).
2. The recovery ignored the entry of the later ballot. The update then committed in the second run too.
3. With several reused ballots, the first forced node reported the end of the other history's entry as an LSN that it had observed. Reporting the two separately kept the update in all cases of `ReusedBallotTest`, together with the first attempt. It extends the rule that caused NEXT1.

**Tests.** The expected failures are `LossInAnEarlierBallotAbortsOnlyTheVotesOfThatBallot`, `LaterBallotOfOldDisksAbortsNoUpdateOnTheCurrentDisks`, `ReusedBallotAbortsNoUpdateOnTheCurrentDisks`,
`ManagerOfTheOtherHistoryAbortsNoDurableUpdate` and `HostOfTheOtherHistoryAbortsNoDurableUpdate`.

**Outcome.** Forced recovery is [deleted](../restart-rule.md). A node with evidence of a revert waits and aborts nothing, so no server has to choose between the two runs. `minitx salvage` lists the attempts that it cannot decide.
