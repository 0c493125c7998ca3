# MGR2: a replaced only manager that was cut off still added nodes

**Found by** an independent model-run test of the managers.

**Symptom.** Both managers added a node with the same id, and both nodes acknowledged durable writes.

**Cause.** `add-nodes` relied on a confirmation of the nodes that lasts for the whole term.

**Fix.** An only manager first polls the replicas, and needs a majority of each node that has had an election.
A node that is entirely on its host is exempt, as in a move: a successor that cannot reach that node adds none.

**Cost.** With one manager, `add-nodes` is refused while such a node lacks a majority.

**Test.** `QuorumRuleTest.OnlyManagerThatIsCutOffAddsNoNode`.
