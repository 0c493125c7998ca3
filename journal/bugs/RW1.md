# RW1: the manager forgot a reverted host once it was stopped (partly open)

**Found by** an independent model-run test of the fix of [KW4](KW4-KW5.md), of which it is a remainder.

**How it showed.** After the faults of KW4, node 0 waits, while the idle node 1 restarts and refills its empty replica. The operator stops the reverted host, or empties its directory of node 0. `status` then advises `resume`, which succeeds, and a read gives the bytes from before a durable update.

**Cause.** `has_node_with_half_of_copies` takes the reverted hosts from the attached replicas only. Without that host, the copies of node 1 prove the managers current, although they all lack the move.

**Fix.** The leading manager keeps the host of a reverted copy that detaches, until every node serves. The Spin models have not been extended for this rule, or for that of [RW2](RW2.md).

**Cost.** Emptying a reverted directory no longer lifts the refusal of `resume`, unless a node has the voters of RW2.

**Still open.** That set is only in memory, so a restart or a change of the leader forgets it, and a salvage never has it. The managers would have to store it with their state.

**Test.** `test_stop_of_a_reverted_host_proves_no_manager_current`, which is an expected failure with a restart of the manager.
