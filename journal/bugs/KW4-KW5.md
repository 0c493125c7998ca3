# KW4, KW5: an idle or an added node proved a replaced manager current

**Found by** an independent model-run test of the fixes of [OY3](OY3.md) and [KZ1](KZ1.md), on real processes.

**How it showed.** Two hosts moved the manager and committed an update. KW4: one lost its disk, the other was reverted, and the old manager restarted the node without that update. KW5: both lost their disks, the operator added a node, and `resume` then accepted the stale survivor.

**Cause.** Half of the copies of any node proved that no move had happened. KW4: a move adds no record, so the reverted copy of an idle node passed. KW5: the new node had never been asked to approve a move.

**Fix.** A node with a replica on the host of any reverted copy proves nothing, in the manager and in a salvage. No node is planned or added while the proof is missing.

**Failed attempt.** Skipping only the copies on such a host. The idle node restarted, and its refilled copy completed the proof (QW1).

**Cost.** Without etcd, one current copy beside two reverted ones now waits unless a node that is entirely on other hosts has half of its copies. The idle node itself still restarts, because its own copies pass. If the later managers have written to it, every disk with that update is lost or reverted without a witness, which is [KB7(a)](KB7.md).
Refusing all copies on such a host was rejected: one old directory would then stop every node of a cluster on one host.

**Test.** `test_reverted_copy_of_an_idle_node_proves_no_manager_current` and `test_resume_from_a_stale_survivor_serves_no_old_bytes`.
`test_old_majority_waits_for_the_current_replica` has its second node on other hosts, and requires service. On one host, its disks are those of KW4 with both movers reverted, so no rule can serve there; `test_old_majority_on_the_only_host_needs_a_salvage` expects a salvage that keeps every update.
