# OP5, OP6, OP8: commands trusted an outdated `cluster.toml`

**Found by** an independent model-run test of the operator's commands.

**Symptom.** OP5: `replace` started a manager that led beside the added ones. OP6: `add-nodes` gave replicas the
managers' ports. OP8: `replace --manager` did not tell an added node.

**Cause.** The file was the only source of the managers and, without a leader, of the nodes.

**Fix.** Without a leader, `replace` takes the membership and the managers from the replicas, and refuses an outdated
list. A replica that knows several managers refuses a list of one. The leader refuses a manager's address for a replica,
and `add-managers` asks it for the manager count. A manager keeps its stored list if its file is outdated.

**Cost.** Moving the only manager needs a majority of each node, or `--accept-data-loss`.

**Test.** `tests/integration/test_manager_moves.py`, `ConsensusTest.ReplicaCannotHaveTheAddressOfAManager`,
`ConsensusTest.RestartWithAnOutdatedFileKeepsTheStoredList`.
