# CL3: `write --ack early` lost an update without a notice

Found by an independent model-run test of the client libraries and commands. A command printed `committed` and exited
with 0. After a crash of the only replica its byte was zero, and nobody got a notice.

## Cause

The command closed its session as soon as it had the early result.

## Fix

`read`, `write` and `exec` still print an early result at once, and then wait until it is durable. A rollback gives its
failure epoch and exit code 1, and a timeout gives exit code 4. Two tests that needed an unsynced update from a process
that has exited now use the Python client.

## Cost

The process ends as late as with `--ack durable`.

## Test

`test_early_write_reports_its_rollback` in `tests/integration/test_command_outcomes.py`.
