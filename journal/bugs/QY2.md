# QY2: a rebuilt host with a manager let two sides commit (partly open)

**Found by** an independent model-run test of the fix of [PD13](PD13.md), on real processes.

**How it showed.** A host with a manager and replicas was rebuilt under its address, and the former machine returned. In a partition each machine completed a majority of the managers and of a node, and both sides committed.

**Cause.** Managers had no generations, so there were two leaders. Each issued its own generations to the replicas, and confirmed a restarted replica with records without asking the others.

**Fix.** Four independent rules.

1. The managers' state names the directory that counts at each manager's address. Another one counts only in an election of all managers, or once a majority has stored its generation without it.
2. A replica's generation has a part for its directory, which the node's replicas store. A process on another directory than the latest votes only once half of the replicas, besides itself, have synced its generation. This holds under any number of leaders, and so also covers a rebuilt sole manager.
3. A restarted replica advances its directory's generation once the others have synced the present one. It syncs the new one first, so no crash leaves it behind. A copy and its source then differ.
   A log below its watermark counts as another directory too (QW3, `CopyBelowItsWatermarkGivesNoSecondMajority`).
   Two generations with one count supersede each other; with a plain maximum, `rebuild.pml` fails (`NO_JOIN`).
4. An election promotes only once half of the replicas have synced their promise. Before, an elector could crash, get the old ballot from the other leader, and commit updates that the winner then truncated.

**Rejected.** Only withdrawing the vote of a superseded manager process: after 2 s it counts again as a restarted one. A check of the primary's generation by its followers: `rebuild.pml` is safe without it.

**Still open.** A sole manager has no peers, and a copy of a manager's directory is a restart to its peers, so two leaders remain possible. A node of A, B and C then splits in two cases, if the restarted directory passes its watermark.

| The side of A and its leader | Looks exactly like | Meanwhile |
|---|---|---|
| A copy of C starts, and B is unreachable (`UNSEEN_COPY`). | C has restarted while B is absent. | B and the real C elect under the other leader. |
| B restarts on a disk from before its promise, and C is unreachable (`LOST_PROMISE`). | B has restarted while C is absent. | C has served under the other leader. |

All disks and messages of that side are equal in both runs. Refusing the first run therefore refuses each restart of a follower beside an absent or excluded replica, which the fault model tolerates.

**Cost.** Of three managers, an empty one beside an absent one elects no leader; it did after 2 s. An empty replica also waits for one sync of the two others.
A disk that is reverted to before its replica's last start, or below its watermark, needs both others too. Each restart writes `membership.*` once on every replica of the node, and each election waits for two more syncs.
From the start of an election to its failure entry, the median of 15 kills rose from 6.1 to 7.9 ms on an overloaded machine, within a spread of 2 to 37 ms.

**Test.** `test_former_manager_gives_a_node_no_second_majority`, `FormerDirectoryGivesNoSecondMajority`, `EmptyDirectoryCompletesNoMajority` and `OnlyTheLastAdmittedDirectoryCompletesAMajority`; `verification/rebuild.pml`, and `consensus.pml` with `REBUILD`.
`LateManagerRestoresAChangeThatTheLeaderLacks` now reverts a manager's disk in place of emptying it, and `test_manager_restarts_on_an_empty_disk_while_another_is_down` first starts or replaces the absent manager.
Rules 3 and 4: `CopiedDirectoryGivesNoSecondMajority`, `CrashAfterARestartNeedsNoThirdReplica` and `ElectionNeedsNoPromiseThatACrashCanLose`. `CopyThatOneSideNeverSeesGivesNoSecondMajority` and `RevertedPromiseGivesNoSecondMajority` are expected failures.
