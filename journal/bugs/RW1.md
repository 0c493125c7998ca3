# RW1: the manager forgot a reverted host once it was stopped

**Found by** an independent model-run test of the fix of [KW4](KW4-KW5.md), of which it is a remainder.

**How it showed.** After the faults of KW4, node 0 waits, while the idle node 1 restarts and refills its empty replica. The operator stops the reverted host, or empties its directory of node 0. `status` then advises `resume`, which succeeds, and a read gives the bytes from before a durable update.

**Cause.** `has_node_with_half_of_copies` takes the reverted hosts from the attached replicas only. Without that host, the copies of node 1 prove the managers current, although they all lack the move.

**Fix.** The managers store the host of a reverted copy until every node serves, and a salvage reads it from their state. [UW1](UW1.md) has the whole rule, and its model.

**Failed attempt.** Keeping the hosts in the leader's memory. A restart forgot them, and a salvage never had them.

**Cost.** Emptying a reverted directory no longer lifts the refusal of `resume`, unless a node has the voters of RW2.

**Tests.** `test_stop_of_a_reverted_host_proves_no_manager_current` and `test_salvage_without_the_reverted_copy_is_not_lossless`.
