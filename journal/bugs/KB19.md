# KB19: a backup of release 0.2.1 can omit a durable update

Found by an independent model-run test of the operator's tools. Packet loss delayed the decision of a durable two-node
update during a backup by 0.2.1. The restore lacked that update, and had the session's next one.

## Cause

That release does not record the outcomes of the votes that are open at its cut. The upgrade procedure prescribed such a
backup while the clients were running.

## Fix

The procedure now stops the clients, and waits until no node has a lock, before the backup. No vote is open then.

The bug stays open for a backup that an old release took under load, because no restore can decide it. In one run both
votes precede the cut, and the client acknowledges the update. In another, the same votes precede the cut, and the
client revokes them after it and reports an abort. The two backups have the same bytes; the first needs a commit, and
the second an abort.

## Cost

The downtime of an upgrade includes the backup.

## Test

`test_backup_without_outcomes_keeps_every_committed_update` in `tests/integration/test_open_client_bugs.py` is expected
to fail.
