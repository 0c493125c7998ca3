# NODE1, NODE5: after a forced recovery, healthy nodes and clients disagreed on what was undone

**Found by** an independent model-run check of the fixes of REC3 and REC4. 0.3.0 has both.

**How it showed.** An update of nodes 1 and 2 followed an early write to node 0, and became durable. Node 0 was then forced from an older disk. NODE1: the update stayed on node 1, and was undone on node 2, which had crashed meanwhile. NODE5: a client that was cut off got a notice for an update that node 1 kept. Under load, acknowledged updates also vanished from all nodes without a notice.

**Cause.** The rollback assumes that a lost point was never persisted. Here it was, and each process that had seen that kept the dependents, while the others undid them. If only the client had seen it, all nodes undid an update that it had reported as durable.

**Fix.** If any process may have seen a missing record persisted, the acceptance says so, and no node undoes or aborts anything for the points that this recovery loses. That applies if a witness objects, or if the operator passes `--old-disks` or `--lost`. A notice then lists only the reads of the forced node and the updates of that node alone. An early update of that node and others may be incomplete, so it is neither undone nor durable: the session's next `execute` and `wait_until_durable` fail with a data-loss error.

**Failed attempt (TERM3).** The first version also undid nothing if a witness was merely absent and fewer than half of the copies were usable, and told only `wait_until_durable`. An independent model-run test then saw an early rename lose a synced file, although the last disk had every persisted record.

**Rejected.** Undoing only above the highest LSN that the servers have witnessed misses what a client or a crashed node has seen. Never undoing after any forced recovery would leave the early updates in flight incomplete, even if the remaining disk has every persisted record.

**What no fix can decide.** If no server has any sign of a missing persisted record, the servers' state equals that after an ordinary crash, which needs the undo. As for [FORCE1](FORCE1-FORCE2.md), only `--old-disks` then selects the other rule.
In one run, two replicas persist the write and the client sees the dependent update durable. In another, they crash before their sync, and the client has only early results.
Both then lose their disks, and the third never received the write. Making the other rule the default fixed the first run, and broke the rollback of the second kind
(`LastDiskWithEveryPersistedRecordCausesAnOrdinaryRollback`). Since [LOCK1](LOCK1.md), the default asks every node first, so that the nodes agree.

**Cost.** Where the rule applies, updates of the forced node and others that were in flight stay incomplete, like the durable ones that it lacks. Each early result keeps its participants' ids. Not measured.

**Tests.** `ForcedDependencyTest`, `SyncReportsAnUpdateThatAForcedRecoveryLeftIncomplete`, `FailureLogTest.AcceptanceKeepsOnlyTheDependentsOfItsOwnLoss`. `UpdateStaysIfNoServerKnowsThatTheLastDiskLags` is the expected failure for the remainder.

**Outcome.** Forced recovery is [deleted](../restart-rule.md). A last disk serves only with a proof that it is complete (`RunningFollowerIsNoCompleteSurvivor`), so its failure entry loses no persisted point.
