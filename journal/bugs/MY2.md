# MY2: `stat` gave `EIO` while a truncated log grew under a reader

**Found by** an independent model-run test of the fixes of the mount.

**How it showed.** Beside `sendfile` and another mount's appends, calls on the file hung until `--timeout`.

**Cause.** A regression of [FY6](FY6.md). Each fill during a correction made it start again.

**Fix.** The rules of FY6 apply for three rounds of a correction.

**Cost.** None.

**Test.** `test_a_stat_ends_while_a_truncated_log_grows_under_a_reader`.
