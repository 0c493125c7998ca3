# CL6: `load` failed if its pipe paused

Found by an independent model-run test of the client libraries and commands. A pause of the input that exceeded
`--timeout` gave "no answer" from a healthy node.

## Cause

The client of `load` has no thread, and `read` blocked while submitted chunks were unsent.

## Fix

While chunks are in flight, `load` polls the client and the input in turn.

## Cost

One more poll for each read. Not measured.

## Test

`test_load_commits_its_chunks_while_its_pipe_is_idle` in `tests/integration/test_command_outcomes.py`.
