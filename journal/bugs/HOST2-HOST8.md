# HOST2, HOST8: `commands.lock` made `up` and `down` fail

**Found by** an independent model-run test of the fixes for local users, root's commands and the proxy.

**How it showed.** `down` stopped nothing on a read-only data root. In a data root that the service user writes through its group, root's file blocked that user.

**Cause.** The fix of [PX10](KB12-PX10.md) required a writable lock file.

**Fix.** The lock only orders commands, and each process has its own. A command that cannot open it runs without it.

**Cost.** None.

**Test.** `test_down_works_on_a_read_only_data_root`, `test_command_lock_of_root_does_not_block_the_service_user`.
