# CX4: a client whose file listed a planned node ignored every membership

**Found by** an independent model-run test of the clients.

**How it showed.** It reported three nodes of a cluster of two, and never learned of an `enlarge`.

**Cause.** The client refused each membership with fewer nodes than it knew, to survive reverted managers, and took its first list from `cluster.toml`.

**Fix.** The first membership of a server replaces the file's list, unless the failure log or a request has already named a node that it lacks.

**Failed attempt.** At first an item of a planned node then became invalid. The simulator showed that clients which start during `add-nodes` rely on waiting for that node, so such an item still waits.

**Cost.** None.

**Test.** `ClientMembershipTest.FirstMembershipReplacesThePlannedNodesOfTheFile`.
