# RW2: one reverted follower left no node a complete survivor

**Found by** an independent model-run test of the fix of [KW4](KW4-KW5.md), of which it is a regression.

**How it showed.** On three hosts, one follower is excluded, and the other restarts on a snapshot. The node stops, and `resume` refuses its primary, which has run throughout. It succeeds once the reverted directory is deleted.

**Cause.** `has_node_with_half_of_copies` skips every node with a replica on the reverted host, also one whose voters have run since before the revert.

**Fix.** While every node serves, the leading manager marks the voters, at once and every 2.5 s. A mark ends with the session. A node with half of its voters marked counts on any host: those processes have not been reverted since.

**Rejected.** Counting a node that voted before the reverted copy registered. The idle node of [RW1](RW1.md) can restart first.

**Cost.** One pass over the replicas every 2.5 s and whenever one becomes a voter, without a message or a write. The rule accepts more than before, so `verification/succession.pml` checks it. That model fails if a mark outlasts its session, or is set while a node waits.

**Limit.** A leader under which some node has never served has no marks, and refuses as [before](KW4-KW5.md).

**Test.** `test_running_primary_is_a_complete_survivor_beside_a_reverted_follower`.
