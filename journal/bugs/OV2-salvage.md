# OV2, salvage: a replica's former disk proved a node complete

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A replica caught up on a new disk and helped to commit an update, and both holders were destroyed. With its former disk and the third replica, `salvage` called the node complete, and the update was missing.

**Cause.** The summaries dropped the generations, although a survivor had stored the later one.

**Fix.** They carry them. A directory whose generation is below the highest known of its replica counts as a reverted one: it can be the source, but proves nothing.

**Cost.** That also holds after a start on an empty directory that never voted, until the real directory has run again. The salvage may then need `--accept-data-loss`.

**Test.** `test_superseded_directory_proves_no_node_complete`.
