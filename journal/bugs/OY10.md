# OY10: `fs check --backup` failed on backups of 0.2.1 or earlier

**Found by** an independent model-run test of the operator's tools.

**How it showed.** The command reported a refused minitransaction.

**Cause.** Such a file system has no group table, so its first open reads the data maps, which the client of a backup refused.

**Fix.** That client builds each node's map from the chunks that it recovers and the writes that it applies.

**Cost.** 64 KiB of memory per node.

**Test.** `test_file_system_without_a_group_table_is_checked`.
