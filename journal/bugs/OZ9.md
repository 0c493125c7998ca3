# OZ9: a salvage omitted a node that its sources knew only as planned

**Found by** an independent model-run test of the operator's tools.

**How it showed.** One of three hosts failed between `add-nodes` and the join. The others were destroyed later, and the new node's disks were not mounted. The salvage wrote a backup without that node, and neither named it nor required `--zero-node`.

**Cause.** `merge_nodes` trusted the stored memberships, although all of them could precede the join.

**Fix.** A majority of each node syncs a join before the new node serves. A planned node is therefore omitted only if half of some other node survives. Otherwise it is a node like any other, also if `cluster.toml` lacks it.

**Cost.** After such a loss, a planned node that never started needs its summaries or `--without`, and `--zero-node` unless its directories are formatted.

**Test.** `SalvagePlanTest.PlannedNodeMayHaveJoinedUnlessHalfOfAnotherNodeSurvives`.
