# TW4: a killed export left a partial node that counted as finished

**Found by** an independent model-run test of the fix of [OW2](OW2.md), of which it is a remainder.

**How it showed.** An export was killed while it replaced the node of an earlier plan. That plan's export then exited with 0 and wrote `backup.json`, but `inspect` found no `extents`.

**Cause.** The old files were removed in ascending order, so the metadata, which marks a finished export, outlived the data.

**Fix.** `BlockingWriter::remove_files` removes the metadata and syncs the directory before it removes any other file.

**Cost.** One more sync of the directory per node.

**Remainder.** A killed replacement left `node-N/staging`, and the earlier plan's export needed its source again. [OV1](OV1.md) fixes both.

**Test.** `test_killed_replacement_of_an_export_leaves_no_partial_node_as_finished` kills the export at each removal.
