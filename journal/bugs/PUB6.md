# PUB6: a caller outside the mount's PID namespace could not be killed

**Found by** an independent model-run test of failures that other systems have reported.

**How it showed.** With the node stopped, `stat` still ran 15 s after SIGKILL.

**Cause.** The mount reads pending signals from `/proc`, and such a caller has thread id 0.

**Fix.** For those callers, `FUSE_INTERRUPT` ends a request that is safe to repeat, once it has waited for 5 s.

**What remains.** `FUSE_INTERRUPT` does not name the signal. A process that handles it would repeat an update that may still commit, and append
twice. So an update waits for `--timeout`. `request_wait_answer` sends nothing when a fatal signal follows.

**Failed attempt.** With `EINTR` for updates too, a Python process that handled a signal in an outage of 6 s stored its append twice.

**Cost.** In an outage of over 5 s, a handled signal can give such a caller `EINTR`.

**Test.** `test_a_reader_outside_the_pid_namespace_of_the_mount_can_be_killed`.

**Outcome.** Any signal ends a call that has waited for 5 s, in every PID namespace. See [mount-without-dirty-pages.md](../mount-without-dirty-pages.md).
