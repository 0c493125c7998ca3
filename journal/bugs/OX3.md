# OX3: a replica of another backup kept running, and no command named the cause

**Found by** an independent model-run test of the operator's tools.

**How it showed.** `up` waited for its whole timeout, and the replica kept its directory locked.

**Cause.** The manager refused it with the code of a foreign server at a manager's address, which a replica retries.

**Fix.** This refusal, and that of a directory from another restore of the same backup, have `kInvalidArgument`. The replica exits with 2, and `up` prints both ids.

**Cost.** None.

**Test.** `test_replica_of_another_backup_is_refused`.
