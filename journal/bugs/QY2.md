# QY2: a rebuilt host with a manager let two sides commit (partly open)

**Found by** an independent model-run test of the fix of [PD13](PD13.md), on real processes.

**How it showed.** A host with a manager and replicas was rebuilt under its address, and the former machine returned. In a partition each machine completed a majority of the managers and of a node, and both sides committed.

**Cause.** Managers had no generations, so there were two leaders. Each issued its own generations to the replicas, and confirmed a restarted replica with records without asking the others.

**Fix.** Two independent rules.

1. The managers' state names the directory that counts at each manager's address. Another one counts only in an election of all managers, or once a majority has stored its generation without it.
2. A replica's generation has a part for its directory, which the node's replicas store. A process on another directory than the latest votes only once half of the replicas, besides itself, have synced its generation. This holds under any number of leaders, and so also covers a rebuilt sole manager.

**Rejected.** Only withdrawing the vote of a superseded manager process: after 2 s it counts again as a restarted one. A check of the primary's generation by its followers: `rebuild.pml` is safe without it.

**Still open.** A copy of a directory has the generation of its source, and a sole manager has no peers, so two leaders remain possible. A process on a copy cannot be told from a restart. Under two leaders a node splits if a replica runs on a copy too,
or if a replica loses a promise, by a revert or by a crash before its sync (`rebuild.pml` with `LOST_PROMISE`). Closing that needs a quorum of the node for every restarted replica, which gives up each restart beside an absent or excluded one. That was not built.

**Cost.** Of three managers, an empty one beside an absent one elects no leader; it did after 2 s. An empty replica also waits for one sync of the two others. A replica whose empty directory was seen once needs both others, even if its own directory returns.

**Test.** `test_former_manager_gives_a_node_no_second_majority`, `FormerDirectoryGivesNoSecondMajority`, `EmptyDirectoryCompletesNoMajority` and `OnlyTheLastAdmittedDirectoryCompletesAMajority`; `verification/rebuild.pml`, and `consensus.pml` with `REBUILD`.
`LateManagerRestoresAChangeThatTheLeaderLacks` now reverts a manager's disk in place of emptying it, and `test_manager_restarts_on_an_empty_disk_while_another_is_down` first starts or replaces the absent manager. `CopiedDirectoryGivesNoSecondMajority` is an expected failure.
