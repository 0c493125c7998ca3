# CL2: `load` without `--overwrite` replaced a concurrent durable write

Found by an independent model-run test of the client libraries and commands. During the load of a 256 MiB file, another
client committed a record near its end. `load` replaced the record and exited with 0.

## Cause

The check and the writes were separate minitransactions, and a file was checked only once.

## Fix

Each chunk compares the bytes that it replaces, first with zeros. If that fails, `load` applies its rule (zero, or equal
to the input) to the returned bytes, and either stops or repeats the chunk with them. The earlier checks stay, so a
conflict that exists at the start is still refused before any write.

## Cost

Without `--overwrite`, a chunk sends twice its bytes, takes a second minitransaction where data exists, and has at most
8 MiB. The speed is not measured.

## Test

`test_load_keeps_a_write_that_commits_after_its_check` in `tests/integration/test_command_outcomes.py`.
