# PD7: nodes that committed were down while the leader reached no replica

**Found by** an independent model-run test of deployment and monitoring.

**How it showed.** With the only manager cut off from the replicas, every node committed while `/ready` was 503. "Failovers would wait" did not fire.

**Cause.** The tool asked no replica of a node that the leader had reported.

**Fix.** `get_availability_report` asks the replicas of each unavailable node that has a replica which the leader calls down. If their answers prove that the node commits, it is available, and the leader's missing contact is the problem.

**Cost.** `status` takes 2 s longer while an unavailable node has a silent replica.

**Test.** `test_node_that_the_leader_does_not_reach_is_available`.
