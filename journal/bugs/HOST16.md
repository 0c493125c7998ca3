# HOST16: with `--log-file /dev/stderr`, a closed pipe still killed a primary

**Found by** an independent model-run test of the fixes for local users, root's commands and the proxy.

**How it showed.** It died of SIGPIPE.

**Cause.** The fix of [PUB2](PUB1-PUB2.md) assumed that a log file is a regular file.

**Fix.** Any other kind of file goes through the background thread.

**Cost.** None.

**Test.** `test_replica_serves_although_nobody_reads_its_log`.
