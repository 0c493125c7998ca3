# W23, REC6: formatted directories counted as intact copies of a node that had served

**Found by** an independent model-run test of the operator's commands, and another of recovery.

**Symptom.** Without a leading manager, `up --format` after a lost disk made a node serve zeros (one replica) or old
bytes (two of three).

**Cause.** Only the `format` command checked whether the node had served, and only if it reached a leader.

**Fix.** A replica reports that its copy is blank. Once the node has a failure entry, the manager does not count such a
copy as intact. A manager that did not add the node itself starts it for the first time only after it has heard a quorum
of every node, since any of them may hold that entry. If the disks of all managers and all nodes are formatted, no
evidence is left: that is a new cluster.

The first fix let a blank copy count again once its catch-up had begun. A replica now marks it as incomplete when a primary
with data leads it (`QuorumRuleTest.FormattedDirectoryIsNotIntactDuringItsCatchUp`).

A later test (TOOL4) showed the same zeros with a leader that had lost its directory too. `format` still accepts the node then,
because that leader looks like the one of a new cluster, but the node does not serve.

**Cost.** The first start of a cluster waits for the replicas of all nodes. `force-recovery` starts one node without
that wait.

**Test.** `QuorumRuleTest.FormattedDirectoriesOfANodeThatHasServedAreNotIntact`,
`QuorumRuleTest.FormattedNodeWaitsForTheNodeThatKnowsThatItHasServed`.
