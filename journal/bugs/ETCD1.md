# ETCD1: on etcd, `restore` accepted a target that had served from another backup

**Found by** an independent model-run check of the fix of [PROC3](PROC3.md).

**How it showed.** A second restore, of a later backup, succeeded, and the managers then refused every replica.

**Cause.** The check compared ballots of different histories.

**Fix.** `restore` also refuses if etcd has the restore marker of another backup.

**Cost.** Both refusals now follow the verification of the backup.

**Test.** `test_restore_refuses_a_target_of_another_backup`.
