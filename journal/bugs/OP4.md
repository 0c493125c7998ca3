# OP4: a backup kept polling a deposed primary

Found by an independent model-run test of the operator's tools. The primary was cut off from the other servers, but not
from the backup. The node failed over, and the backup timed out.

## Cause

The old primary still answered from its log, and a copier changed its replica only after a refusal or silence.

## Fix

While it waits for the marker or an outcome, a copier tries the next replica once a second.

## Cost

One more connection to each replica per second of such a wait.

## Test

`BackupTest.LeavesADeposedPrimary` in `tests/unit/replica/backup_test.cc`.
