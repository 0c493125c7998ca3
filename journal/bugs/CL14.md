# CL14: `execute_with_retry` took twice its timeout

Found by an independent model-run test of the client libraries and commands. With its node down, a C++ call with a
timeout of 2 s took 3.8 s.

## Cause

The loop recognized its first iteration by `attempt_count == 0`, but an attempt that was never sent counts as 0. The
retry then got the whole timeout again.

## Fix

A flag marks the first iteration. The Python loop did not have the mistake.

## Cost

None.

## Test

`RetryTest.RetryOfAnUnsentAttemptHasTheRestOfTheTimeout` in `tests/integration/client_api`.
