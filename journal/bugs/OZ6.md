# OZ6: without a leader, `status` ignored the nodes that an older file lacked

**Found by** an independent model-run test of the operator's tools, on real processes.

**How it showed.** An added node and the only manager were down. With the `cluster.toml` from before `add-nodes`, `/ready` was 200.

**Cause.** Without a leader, the report asked only the replicas of the file.

**Fix.** It takes the membership from the replicas that answer, and asks again if that differs.

**Cost.** One more connection to each running replica while no manager leads.

**Test.** `test_status_without_a_leader_reports_a_node_that_the_file_lacks`.
