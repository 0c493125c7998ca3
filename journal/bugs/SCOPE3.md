# SCOPE3: after a cluster has served from a snapshot, a forced recovery can abort durable updates that its disks hold (open)

**Found by** model-written simulated tests of the fix of [SCOPE1](SCOPE1.md). It was not run on real processes.

**How it showed.** A cluster crashes just after a durable two-node update. Disks from both sides of a revert then meet, and `force-recovery` aborts the update on both nodes in three cases.

| Case | Cause |
|---|---|
| The kept disks continue the snapshot, and lack later records of its ballot. | The acceptance aborts the open votes of all ballots, although only that one can lack a revocation. |
| The current disks return, but the snapshot has served in a later ballot. | Its failure entry declares the votes lost, and no reused ballot marks it as another history. |
| Both histories have used several of the same ballots. | Probably the first forced node reports the end of an entry of the other history as its own evidence. Only the second node's acceptance aborted open votes. |

**Attempt.** For the first case, a second acceptance that ends at the incomplete ballot kept the update in the simulated test. It changes the rules of every recovery from old disks, had no independent test, and is not included.
Nothing was tried for the other two.

**Tests.** `LossInAnEarlierBallotAbortsOnlyTheVotesOfThatBallot`, `LaterBallotOfOldDisksAbortsNoUpdateOnTheCurrentDisks` and seven cases of `ReusedBallotTest` are expected to fail.
