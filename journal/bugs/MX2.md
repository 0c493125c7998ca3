# MX2: a handled signal in an outage gave wrong answers, such as `EINTR` for a create that had succeeded

**Found by** an independent model-run test of the mount. A test of the clients found it again as FY7, where a shell overwrote the file that it took for missing.

**How it showed.** After 5 s of an outage, `open` with `O_EXCL` gave `EINTR`, and Python's repetition gave `EEXIST`. The `[ -f FILE ]` of bash called an existing file missing. `SIGKILL` took those 5 s.

**Cause.** `FUSE_INTERRUPT` does not name its signal, so each signal ended a request. The kernel sends `FUSE_GETATTR` after `FUSE_CREATE` within one call, and that request had changed nothing itself.

**Fix.** The mount reads the pending signals of an interrupted thread from `/proc`. A fatal one ends the request after 200 ms, and a handled one does not, except in a blocking lock. [APP9](APP9.md) and [PUB6](PUB6.md) stay fixed:
a traced thread has only `SIGKILL`, and the rule of 5 s remains for a thread that `/proc` does not show. There, `FUSE_GETATTR` gives `EIO` until the creating descriptor is written or closed.

**Cost.** In an outage, a program that handles `SIGINT`, such as Python, waits for the node or for `--timeout`.

**Test.** `test_a_handled_signal_ends_no_call_in_a_long_outage`, `test_a_fatal_signal_ends_a_call_at_once`, `RequestTableTest.TheRequestAfterACreateGivesNoEintr`.
