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
