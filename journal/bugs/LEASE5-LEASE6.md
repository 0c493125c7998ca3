# LEASE5, LEASE6: a mount's locks kept it from refreshing its pages

**Found by** an independent model-run test of the leases, before their release.

| | LEASE5 | LEASE6 |
|---|---|---|
| How it showed | After a pause and its expiry, a mount that had had any lock kept serving old pages. | With a reader's lock on a stopped node, another mount's write on a running node took the reader's `--timeout`. |
| Cause | The periodic check failed like every operation after a loss of locks. | A refresh waited for a fence while it held the file's mutex. |
| Fix | That check compares no fence. | A request reads the fence before it takes the mutex. |
| Test | `test_a_mount_that_has_lost_its_locks_drops_stale_pages` | `test_a_reader_that_waits_for_a_fence_does_not_block_writes` |

**Cost.** None.
