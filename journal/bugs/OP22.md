# OP22: a backup across a forced recovery held half of a minitransaction

Found by an independent model-run test of the operator's tools. Node 0 had committed an update before the cut, while
node 1's vote was open. Node 0 was then forced from an old disk, and node 1 aborted. `backup` exited with 0, and its
restore had the update on node 0 only.

## Cause

The copies came from the history before the loss, and the outcomes of their open votes from the history after it.

## Fix

The copiers collect the failure entries that they read after the cut. A node logs such an entry before any outcome that
depends on it, so no request to a manager is needed. If one accepts a loss, or has lost a record that a copier received,
the backup fails and writes no `backup.json`. The second condition covers a restart on old disks without an acceptance.

## Cost

Such a backup must be repeated.

## Test

`BackupTest.FailsIfAForcedRecoveryAbortsAnUpdateThatACopyHasCommitted` in `tests/unit/replica/backup_test.cc`.
