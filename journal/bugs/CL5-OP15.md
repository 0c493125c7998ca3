# CL5, OP15: a failed output gave a false exit code after a commit

Found by an independent model-run test of the client libraries and commands. With the update committed, `load
>/dev/full` exited with 1 ("certainly did not commit"), `exec >/dev/full 2>&1` died of SIGABRT, and `exec | true` of
SIGPIPE.

## Cause

`load` did not distinguish a failed output from a failed update. `fmt::print` throws if the standard error fails, also
in the handler of that exception. SIGPIPE had its default action.

## Fix

`load`, `write` and `exec` share the function that prints a commit, and exit with 5 if it fails. They ignore SIGPIPE if
they modify data. Error messages go through a function that does not throw.

## Cost

None.

## Test

`test_exit_code_tells_the_outcome_if_both_outputs_fail` in `tests/integration/test_command_outcomes.py`.
