# OPEN2: a writeback that has timed out overwrites another mount's later write

**Found by** an independent model-run check of the fix of [KILL3](KILL3.md).

**How it showed.** After an outage longer than `--timeout`, new writebacks timed out behind the backlog. `munmap` returned, and the stores then overwrote another mount's synced write.

**Cause.** A writeback that has timed out goes on, because its stores exist nowhere else. Only a lock makes other mounts wait for it.

**Fix.** None.

**Failed attempt.** Restarting the timeouts of new writebacks on the progress of the backlog reduced the overwritten pages only from 40 to 21.

**Test.** `test_a_timed_out_writeback_overwrites_no_later_write`, an expected failure, shows it for the backlog itself.

**Outcome.** A writable shared mapping now fails with `ENODEV`, so no writeback exists. See [mount-without-dirty-pages.md](../mount-without-dirty-pages.md).
