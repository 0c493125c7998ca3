# CL4: destroying a client during a blocked call hung or crashed

Found by an independent model-run test of the client libraries and commands. Four threads were blocked in `execute`
while another destroyed their session and client. About a third of the runs hung, and one got SIGSEGV.

## Cause

A blocked call held only a reference to the client's state, so the destructor freed the mutex and the event loop before
the woken threads had returned.

## Fix

A blocking call shares the ownership of that state, and does not touch its session after the wait.

## Cost

Two atomic operations for each blocking call. Not measured.

## Test

`test_destruction_or_fork_during_a_call` in `tests/integration/test_client_scenarios.py`, which also runs under both
sanitizers.
