# OW2: a failed export removed the finished node of a destroyed host

**Found by** an independent model-run test of the operator's tools. It is a remainder of [OZ7](OZ7.md).

**How it showed.** A second plan called the node complete, but its source had a damaged chunk. Its export failed, and the first export was gone.

**Cause.** An export emptied the node's directory before it read its source.

**Fix.** If that directory has a finished export, the new one goes to a subdirectory, and replaces the old files only once it is finished.

**Cost.** Such an export needs space for both. The check of the free space does not count that, so a full disk shows only during the export.

**Test.** `test_failed_export_keeps_the_finished_node_of_another_plan`.
