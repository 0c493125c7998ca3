# OP20: `inspect` hid a damaged manifest copy of a backup

**Found by** an independent model-run test of the operator's commands.

**How it showed.** It called the backup intact, and did not mention that only one copy of a manifest was left.

**Cause.** The report of a backup dropped the notes of its nodes.

**Fix.** The report has `notes`, as that of a replica does. The exit code stays 0, because the backup restores without loss.

**Cost.** None.

**Test.** `test_inspect_names_a_damaged_manifest_copy_of_a_backup`.
