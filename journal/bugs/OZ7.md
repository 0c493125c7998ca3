# OZ7: `cutover` could not succeed beside a read-only data disk

**Found by** an independent model-run test of the operator's tools.

**How it showed.** The export of a sole replica on a read-only disk succeeded, and `cutover` failed. The manual's next step, `--without`, would have zeroed that node.

**Cause.** Each summarized source needed its own tombstone, although that of `cluster.toml` stops the same server.

**Fix.** Each server needs one of the two. The other's failure is a warning, and the checks of the sources still run.

**Cost.** Such a disk does not carry its tombstone to a host with another copy of `cluster.toml`, just like an unmounted one.

**Test.** `test_cutover_needs_one_writable_disk_of_two`.

## A repeated export zeroed a finished node

**How it showed.** A host was destroyed between its `export` to a shared directory and `cutover`. The manual led to `--without` and `--zero-node`, and the next export overwrote that host's node, the only copy.

**Cause.** Once `backup.json` was removed, an export replaced every node of another plan.

**Fix.** Before it writes anything, an export fails if the output has a finished node with data from another plan, and its own plan calls that node incomplete. The manual now says to keep the first plan.

**Cost.** A second plan for an incomplete node needs another output directory, even if it is the better one.

**Test.** `test_export_keeps_the_finished_node_of_a_destroyed_source`.
