# RW1: the manager forgot a reverted host once it was stopped (open)

**Found by** an independent model-run test of the fix of [KW4](KW4-KW5.md), of which it is a remainder.

**How it showed.** After the faults of KW4, node 0 waits, while the idle node 1 restarts and refills its empty replica. The operator stops the reverted host, or empties its directory of node 0. `status` then advises `resume`, which succeeds, and a read gives the bytes from before a durable update.

**Cause.** `has_node_with_half_of_copies` takes the reverted hosts from the attached replicas only. Without that host, the copies of node 1 prove the managers current, although they all lack the move.

**Still open.** The managers would have to store that a node has restarted beside a reverted host while the proof was missing, and let it prove nothing until the waiting nodes have served. A salvage needs the same record.

**Test.** `test_stop_of_a_reverted_host_proves_no_manager_current` is an expected failure.
