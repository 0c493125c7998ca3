# KZ4: after `poll(0)`, an idle client's new update still stayed unknown for good

**Found by** an independent model-run test of the fix of [KB30-idle](KB30-idle.md), before its release.

**How it showed.** As KB30-idle, after a graceful restart, if the application called `poll` with a timeout of 0 before its update.

**Cause.** That single pass read the connection's last message but not the close behind it, and counted as having read all input.

**Fix.** Each wait of a client without a background thread first reads its pending input, as a request does.

**Cost.** Three system calls for the first wait after 10 ms without one.

**Test.** `test_update_of_an_idle_polled_client`.
