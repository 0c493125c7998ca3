# TOOL1: `load` overwrote files on an added node

Found by an independent model-run test of the operator's tools. A mount adopted the groups of a new node and created
files there, while `load` was still writing zeros. The rest of the load replaced the files, and exited with 0.

## Cause

`load` read the extent of the file system once.

## Fix

Each chunk above 4 MiB compares the group table, and a change makes `load` read the extent again. This is part of the
fix of CL2.

## Cost

See CL2.

## Test

`test_load_stops_at_groups_that_the_file_system_adopts_meanwhile` in `tests/integration/test_command_outcomes.py`.
