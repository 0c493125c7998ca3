# OY1: a restore joined two backups after its path had changed

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A link was switched to a later backup during the restore of 12 nodes, and the last four came from that one.

**Cause.** The nodes were verified first, and opened by path again for the copy.

**Fix.** Each copy is compared with `backup.json`, and with the manifest that verified its extents, before it gets the new cluster id.

**Cost.** A restore reads each replica's log once more.

**Test.** `test_restore_copies_one_backup_if_its_path_changes`.
