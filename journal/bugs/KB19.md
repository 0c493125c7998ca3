# KB19: a backup of release 0.2.1 can omit a durable update

Found by an independent model-run test of the operator's tools. Packet loss delayed the decision of a durable two-node
update during a backup by 0.2.1. The restore lacked that update, and had the session's next one.

## Cause

That release does not record the outcomes of the votes that are open at its cut. The upgrade procedure prescribed such a
backup while the clients were running.

## Fix

The procedure now stops the clients, and waits until no node has a lock, before the backup. No vote is open then.

No restore can decide a backup that an old release took under load. In one run both votes precede the cut, and the client
acknowledges the update. In another, the same votes precede the cut, and the client revokes them after it and reports an
abort. The two backups have the same bytes; the first needs a commit, and the second an abort.

0.4.0 omitted such updates with a warning. `restore` now refuses the backup. [`minitx salvage --from`](../offline-salvage.md)
lists each undecided update with its ranges, needs `--accept-data-loss`, and applies them, so no durable update is missing.

## Cost

The downtime of an upgrade includes the backup.

## Test

`test_backup_without_outcomes_keeps_every_committed_update` and `test_backup_with_undecided_updates_needs_a_salvage` in
`tests/integration/test_backup_outcomes.py`.
