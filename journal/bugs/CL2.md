# CL2: `load` without `--overwrite` replaced a concurrent durable write

Found by an independent model-run test of the client libraries and commands. During the load of a 256 MiB file, another
client committed a record near its end. `load` replaced the record and exited with 0.

## Cause

The check and the writes were separate minitransactions, and a file was checked only once.

## Fix

Each chunk compares the bytes that it replaces, first with zeros. If that fails, `load` applies its rule (zero, or equal
to the input) to the returned bytes, and either stops or repeats the chunk with them. The earlier checks stay, so a
conflict that exists at the start is still refused before any write.

A chunk above 4 MiB also compares the file system's group table, so a load stops at a file system that was formatted or
extended after its start.

## Cost

Without `--overwrite`, a chunk sends twice its bytes, takes a second minitransaction where data exists, and has at most
8 MiB. A load of 256 MiB of random bytes into an empty node of one replica ran at 102 to 125 MiB/s, against
221 to 285 MiB/s with release 0.3.0: three alternating runs on loopback, on a busy machine, with the other changes of this
release included.
Above 4 MiB, node 0 takes part in every chunk.

## Test

`test_load_stops_at_a_file_system_that_is_formatted_meanwhile` and
`test_load_keeps_a_write_that_commits_after_its_check` in `tests/integration/test_command_outcomes.py`.
