# UNR2: Ctrl-C could leak a Python call

Found by a Ctrl-C test of the unreleased commit 3736378. An interrupt during the first 50 ms of a request left its C
object, with its result, allocated.

## Cause

Python runs a pending signal handler after the foreign call returns, and before it assigns the result.

## Fix

`list.extend` stores the handle without returning to the interpreter in between. The fix is ported from commit 3736378.

## Cost

Not measured.

## Test

`test_call_is_freed_after_a_signal_in_its_first_wait` in `tests/integration/test_python_lifetime.py`.
