# The consistent cut of a backup

## Problem

Nodes checkpoint independently, and no process knows a global order of commits. A backup needs one state in which each
minitransaction is complete or absent, without pausing commits.

## Options

| Option | Verdict |
|---|---|
| One read-only minitransaction over every node | Not built: it locks all data for the length of the copy. |
| Copy each log up to an arbitrary LSN, and let recovery undo the rest | Not built: a node drops undo data once it learns that a dependency is persisted, so a copy may know of records that another copy lacks. |
| End each log at a marker in the failure log | Chosen. Failure entries already precede every message, so the commit path needs no change. |

The second option does fail in practice: with the cut disabled, so that each copy ends wherever it
is when the marker is appended, three of the four consistency tests in `tests/integration/test_backup.py` fail.

## Order of the steps

The first plan was to pin all checkpoints, append the marker, and then copy. That keeps the backup's log short, but a
failover during the long copy loses a pinned checkpoint, and the next one lies after the cut, so all nodes start again.
It also makes every primary retain its log until its turn. Copying first and cutting last confines a failover to one
node. The price is the log that the early nodes write while the late ones are copied.

The copy ends before the marker's record, not after it. That record can also hold later entries, and an entry names an
end LSN that the other node's copy may not reach.

## Votes that are open at the cut

The cut is a state that the cluster could have crashed in, and the first design stopped there. That is not enough: the real
cluster went on, and a client could revoke an update after the cut although all its votes precede it. The restored nodes
sealed the votes and committed. With 16 writers whose timeouts abort two of three updates, 14 of 24 backups of 0.2.1 held
1 to 7 updates that had been reported as aborted. Neither the simulator nor the promise check ran backups.

| Option | Verdict |
|---|---|
| Abort every update that no participant has committed at the cut | Wrong for new backups. The client acknowledges before its decision arrives, so the backup can lose a durable update, or hold a session's later update without it. |
| Seal every open vote when a node logs the marker | Not built. It changes the commit path, and a backup would keep clients from revoking while a participant is frozen. |
| Take cuts until one has no open vote | Not built. A loaded cluster has none. |
| Read each persisted log past the cut until every open vote has an outcome record | Chosen. The servers are unchanged. |

With the chosen design, 0 of 24 backups held an aborted update, and none lacked a durable one. The median backup of two
nodes took 68 and 77 ms with one and three replicas, against 72 and 78 ms before, in one run on a busy machine.

The restore, not the backup, appends the abort records, so that backups of 0.2.1 take the same path. Appending has a trap.
If a copy ends with the record that starts a ballot, any further record moves the `end_lsn` of the node's next failure
entry past the points that the failover lost, and their dependents would survive. Such a node gets no abort record. It needs
none, because its new primary had sealed the votes, so the revocation was accepted by another participant.

A backup of 0.2.1 cannot decide an update whose votes are all open. Committing can invent an update. Aborting keeps the
state serializable, because the update still holds every lock, so the restore aborts unless another record names one of the
votes. The same 24 backups of 0.2.1 then held no aborted update, and lacked no update that was durable at their start.

## The other readers of votes

| Path | Verdict |
|---|---|
| Restart, failover, catch-up | Correct. A revocation is reported only once it is persisted (S3), and these keep the persisted log. |
| `inspect`, verification | They decide nothing. Verification now checks that `backup.json` lists exactly the open votes. |
| Forced recovery | Had the same fault, since it cuts the log at an arbitrary record. |

A forced recovery cannot tell a lost revocation from a lost commit record. The operator has accepted the loss of updates,
not their invention, so the recovered node now aborts such a vote unless another participant reports the commit. The price
is a durable update whose decision no participant had logged, even if the surviving replica had the whole log.

Letting every resolver abort on such a vote was rejected on paper: a resolver may hold an answer from before another
participant committed, and a client that resolves would need the rule too. The recovered node therefore decides alone, with
fresh answers, and answers "unknown" until then.

## The checks

With the restore's aborts switched off, 130 of 1,000 seeds of the simulator's `backup` profile fail. With abort records appended
after an unfinished failover too, 80 of 3,000 fail. Restoring every backup as one of 0.2.1 broke no promise in 1,000 seeds, so an
omitted update that was acknowledged is rare; the checks for it have planted examples instead.

On 0.2.1 the promise check found 4 aborted updates in 79 restored backups under 60 faults. That rate is too low for a short run, so the check
restores first the backups whose `backup.json` lists an aborted update with several open votes.
