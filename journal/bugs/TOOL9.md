# TOOL9: concurrent restores from one backup directory failed

**Found by** an independent model-run test of the operator's commands.

**How it showed.** Two of three restores failed with "locked by another process" while the third verified a node for over 2 s.

**Cause.** Verification took the exclusive lock of a data directory.

**Fix.** A read-only `Disk` takes a shared lock.

**Cost.** None.

**Test.** `test_several_processes_can_verify_a_backup`.
