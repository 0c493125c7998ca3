# LOCK4: root took a `cluster.toml` that was removed during its read for its own

**Found by** an independent model-run test of the fixes for contention, witnesses and root's commands.

**How it showed.** The guard of [HOST12](HOST12.md) was skipped.

**Cause.** The owner was looked up by path after the read, and a failure meant root.

**Fix.** The owner comes from the descriptor that was read.

**Cost.** None.

**Test.** `test_cluster_file_that_is_removed_during_its_read_keeps_its_owner`.
