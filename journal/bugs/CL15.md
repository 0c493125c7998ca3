# CL15: Python raised `RollbackError` without its epoch and ids

Found by an independent model-run test of the client libraries and commands. With an `on_rollback` callback that
acknowledged the notice, 28 of 112 errors had `failure_epoch=0` and no ids.

## Cause

The reply had only a message, and the package fetched the notice in a second call, after the callback had acknowledged
it.

## Fix

The session keeps its last notice, and a packed reply with the rollback code carries it after the message.

## Cost

None.

## Test

`tests/integration/test_python_rollback.py`.
