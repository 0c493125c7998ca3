# CL13: an empty node id made `load` overwrite node 0

Found by an independent model-run test of the client libraries and commands. `minitx load "$UNSET" 0 FILE --overwrite`
exited with 0 and replaced the bytes of node 0.

## Cause

Only named options were checked for an empty value, and CLI11 converts an empty string to 0.

## Fix

Every positional argument refuses an empty value too. That also covers `exec "$UNSET_COMPARE" "write ..."`, which ran
the write without its compare.

## Cost

A script that passes an empty item to `exec` now gets exit code 2.

## Test

`test_empty_positional_argument_is_invalid` in `tests/integration/test_command_outcomes.py`.
