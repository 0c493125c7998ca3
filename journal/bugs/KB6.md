# KB6: a signal test ended its pytest worker

Found by a failed CI run, and explained by an independent model-run test of the clients.
`test_signal_and_close_end_a_blocked_call` crashed 7 of 272 workers under `pytest -v -n 4` on one loaded core.

## Cause

The test sent SIGINT to its own process. execnet 1.9 sometimes runs a worker's tests outside the main thread, and Python
raises `KeyboardInterrupt` in the main thread, which was in execnet's loop. The library was not at fault.

## Fix

The signal half runs in a subprocess, with the same timing and assertions. It installs Python's handler before the
library loads, so a library that replaced the handler would still fail. The close half is a test of its own.

## Cost

None.

## Test

`test_signal_ends_a_blocked_call` and `test_close_ends_a_blocked_call` in `tests/integration/test_python_api.py`.
