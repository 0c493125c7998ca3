# LEASE12: `stat` and `open` of a file with many dirty pages gave `EIO` after another mount's write

**Found by** an independent model-run test of the leases, before their release.

**How it showed.** With 40 MiB of dirty pages, the refresh took 30 s, and calls on that mount exceeded a `--timeout` of 5 s.

**Cause.** `invalidate_inode_pages2_range` writes one page at a time, and those calls wait for it.

**Fix.** Each such writeback restarts their timeouts. The refresh is as slow as before.

**Cost.** None.

**Test.** `test_a_stat_outlasts_a_long_refresh`.
