# KB22: a reverted manager omitted an added node

**Found by** an independent model-run test of the operator's commands.

**Symptom.** `status --check` succeeded although its file listed a node that the manager lacked. `backup` with an older
file succeeded without that node.

**Cause.** `status` showed only the manager's nodes.

**Fix.** `status` reports each further node of the file as unavailable; `backup` already refused such a file. The other
half cannot be fixed: if the manager, every running replica and the file are from before `add-nodes`, they are identical
to those of a cluster that never had the node, whose backup must succeed.

**Cost.** None.

**Test.** `test_status_reports_a_node_that_a_reverted_manager_lacks`. `LostManagerStateTest.BackupWaitsForAStoppedAddedNode` is
expected to fail.

**Outcome.** A connected client that has used the added node now [prevents the backup](../impossibility-arguments.md) too.
