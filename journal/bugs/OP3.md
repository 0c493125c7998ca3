# OP3: a backup failed when a new replica became the primary

Found by an independent model-run test of the operator's tools. After a `replace` during a backup, the command said "no
serving primary" about a healthy node.

## Cause

The copiers kept the addresses from the start of the backup until the cut.

## Fix

While a copier has had no answer from a primary for 1 s, the job fetches the membership once a second.

## Cost

None in a healthy cluster.

## Test

`BackupTest.FollowsAPrimaryThatHasReplacedAReplica` in `tests/unit/replica/backup_test.cc`.
