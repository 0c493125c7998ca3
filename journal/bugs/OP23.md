# OP23: a backup over a slow link kept restarting its copies

Found by an independent model-run test of the operator's tools. At 5 Mbit/s, 65 MB had crossed the link after 105 s, and
at most half of the 24 MiB were copied.

## Cause

A reply had 5 s in total. The next connection had no pinned checkpoint, so the copy started again.

## Fix

Both the reply timeout and `--timeout` count from the last bytes that arrived.

## Cost

None.

## Test

`BackupTest.WaitsForALargeReplyThatKeepsArriving` in `tests/unit/replica/backup_test.cc`.
