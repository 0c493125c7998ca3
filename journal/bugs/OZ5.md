# OZ5: `status --check` passed although no standby manager reached a replica

**Found by** an independent model-run test of the operator's tools, on real processes.

**How it showed.** A firewall separated the standbys from the replicas' hosts. After the loss of the leader and of a primary, the node committed nothing.

**Cause.** The followers probed only the other replicas.

**Fix.** They also probe each running standby whose idle connection does not answer.

**Cost.** None while those connections answer.

**Test.** `test_broken_link_from_a_follower_to_a_standby_is_a_problem`.
