# OX2: one damaged bit in a backup's log blocked its salvage

**Found by** an independent model-run test of the operator's tools.

**How it showed.** `salvage --from` wrote no node, even with `--zero-node`.

**Cause.** The strict verification of a restore ran first.

**Fix.** A node that fails it is an incomplete source, and its aborts come from `backup.json`. A copy that continues beyond the cut is still refused.

**Cost.** None.

**Test.** `test_backup_keeps_its_other_nodes`, `test_node_of_a_later_backup_is_refused`.
