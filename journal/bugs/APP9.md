# APP9: under a debugger, an append gave `EINTR` and committed

**Found by** an independent model-run test of the clients.

**How it showed.** After SIGINT and `continue` in gdb during a slow write, the program repeated the call, and the file had its record twice.

**Cause.** The mount ends the call of a process that is about to die. It took each pending signal with the default action for fatal, but a tracer can suppress it.

**Fix.** For a traced thread, only SIGKILL counts.

**Cost.** In an outage, no other signal ends a traced process before its call returns.

**Test.** `test_a_signal_that_a_debugger_suppresses_interrupts_no_append`.
