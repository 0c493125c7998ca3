# OP13: a low `--max-rate` failed the backup of an idle cluster

Found by an independent model-run test of the operator's tools. 8 nodes of 3 MiB at 110 KiB/s failed after 126 s with
"no checkpoint is pinned".

## Cause

Each copier waited for the pieces of all others, longer than the 60 s after which a primary releases the pins of a
silent tool. The retry then waited for the rate limit again, which counted toward `--timeout`.

## Fix

The tool sends `KeepPins`, a new message of wire version 3, every 10 s. A retry does not wait for the rate limit a
second time.

## Cost

One small message per node every 10 s. A slow backup keeps its checkpoint pinned for longer.

## Test

`BackupTest.KeepsItsCheckpointWhileItWaitsForTheRateLimit` in `tests/unit/replica/backup_test.cc`.
