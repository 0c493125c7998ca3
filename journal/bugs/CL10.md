# CL10: the child of a fork inside a call spun, or repeated the parent's callbacks

Found by an independent model-run test of the client libraries and commands. A Python signal handler forked during
`execute`, and the child's call never returned. A C++ callback forked, and the child ran the 7 other queued callbacks.

## Cause

Only the start of a call checked for a fork. A wait on an inherited request returned "not done" forever, and the
callback loop and the event loop just continued.

## Fix

An inherited request fails with failed precondition. When a callback returns in a child, an exception that never leaves
the library unwinds the event loop, so nothing else of the pass runs. `poll` or the blocking call then returns; a
background thread, which is the child's only thread, ends.

## Cost

None.

## Test

The `ForkTest` cases of `tests/integration/test_client_scenarios.py`, which also run under both sanitizers.
