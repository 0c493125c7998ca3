# UW1: a replacement, or the order of registrations, hid a reverted host

**Found by** an independent model-run test of the fix of [RW1](RW1.md). Simulated tests of its lead, and of the other uses of the proof, showed the last two cases.

**How it showed.** The manager moves away from host A, and B and C commit an update. C is emptied, B is reverted, and all start. Node 0 rightly waits, but served the old bytes in three cases, with a healthy `status`:

- An idle node's replica on B was replaced.
- The old manager and its primaries had kept running behind a partition. The idle node regained its voters, and they confirmed the ballot to the replicas of node 0.
- The idle node lay on a second reverted host, whose only copy below its watermark registered late.

**Cause.** Whether a node proved the managers current depended on the moment: on its present addresses, on the attached replicas, and on the leader's memory. The proof by voters ignored reverted hosts.

**Fix.** One function, `find_manager_proof`, serves elections, confirmations and `add-nodes`. A node is a proof if its voters have run since every node served ([RW2](RW2.md)). Otherwise it must never have had a replica on a reverted host, and no replica of any node may be absent and unnamed.
The managers store the reverted hosts until every node serves, and a salvage reads them. `verification/succession.pml` checks the rule, and fails without any one part.
A restarted replica of a node that has half of its copies needs no absent replica, since that is the case of [one absent host](../../docs/recovery.md#fault-model).

**Rejected.** Refusing `replace` while the proof is missing. The reverted copy may register only after the replacement.

**Failed attempt.** Forgetting the hosts only every 2.5 s. The simulator then refused `resume` after a second fault within that time, in some seeds of `disk_loss`; see `RevertedHostIsForgottenAsSoonAsEveryNodeServes`.

**Cost.** One write of the managers per reverted host, and one to forget them. Without etcd, under a leader that has never seen every node serve, `resume` from one copy must also name the absent replicas of other nodes; `status` prints them.
A reverted host that has caught up still disqualifies its nodes until every node serves, and so do their former addresses.

**Limit.** A reverted host whose copies below their watermarks are all lost before they register is [KB7(a)](KB7.md).

**Tests.** `test_replacement_on_a_reverted_host_proves_no_manager_current`, `RevertedHostTest` and `ResumeNamesAnAbsentReplicaOfAnotherNodeAfterARestart`.
