# RW2: one reverted follower left no node a complete survivor (open)

**Found by** an independent model-run test of the fix of [KW4](KW4-KW5.md), of which it is a regression.

**How it showed.** On three hosts, one follower is excluded, and the other restarts on a snapshot. The node stops, and `resume` refuses its primary, which has run throughout. It succeeds once the reverted directory is deleted.

**Cause.** `has_node_with_half_of_copies` skips every node with a replica on the reverted host, also one whose voters have run since before the revert.

**Still open.** Such a node could count. It does not suffice that it voted before the reverted copy registered: the idle node of [RW1](RW1.md) can restart first.

**Test.** `test_running_primary_is_a_complete_survivor_beside_a_reverted_follower` is an expected failure.
