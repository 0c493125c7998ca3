# A running digest of the log

## The problem

Every comparison of logs took equal LSNs for equal records. A primary whose memory is reverted with its disk keeps its ballot and its term id, and
gives the forgotten LSNs to new records. Four checks on LSNs caught it only while its log was shorter, or while it remembered what it had reported. An
[attempt to refute the impossibility argument](impossibility-arguments.md) listed five ways past them: a crash, a deposition, the same LSN reported again, a
restart before the successor connects, and a client or another node as the only witness.

## The design

A position is an LSN with the digest of the records up to it. [replication.md](../docs/replication.md#log-digests) lists who compares which positions.
The hard part is the digest at *another* process's LSN, which can be anywhere in the past.

| Option | Result |
|---|---|
| The primary logs a random value with each report. | Rejected. The generator's state is reverted too, so both branches draw the same values. It also leaves the records since the last report unprotected. For the same reason a term id now depends on the digest before it. |
| A digest only at the end of each ballot | Rejected. A lagging follower ends in the middle of a ballot. It would append to a forked log, and could win an election, before it reached a comparable point. |
| The previous digest in each batch header | Rejected. It changes the log's format, batches are sliced for catch-ups, and a manager's position would need a read of the log. |
| A digest per MiB, and a read of the log from there | Rejected. It makes every check asynchronous, and puts a disk read into failovers. |
| Digests that thin out exponentially with age | Rejected. It misses a fork that is shorter than the gap. |
| **32 bits per record in memory** | Chosen. Every check is a lookup. It takes 1 MiB per replica, or 4 bytes per record of a longer retained log. One fork in 2^32 passes. |

A manager can be away for longer than any log is kept. A replica therefore pins the positions that it has reported, until a manager has returned them, and
stores the pins in its checkpoint. A position under its own id that it has not pinned is from a forgotten branch.

## Decisions that were not obvious

- **The manager replaces a position only by one whose sender has checked it.** With a plain maximum, the first report of a primary that had regained its length would erase the evidence.
- **The candidate checks the other logs, as part of `Promote`.** After a revert and a power failure, the reverted primary has the longest log, and no
  server need know that the followers' records were persisted. The check costs no round trip.
- **The author of a fork is the reverted replica.** Its differing records count for nothing, so one reverted primary is repaired without an operator. Earlier code stopped the node.
  Differing records in any other log may have been persisted, and stop the node. With five replicas that is stricter than necessary, but a second revert would look the same.
- **A forked copy is replaced by a staged import.** The digests show the fork again after a restart, so the erasure, which was an exception to I6, is gone.
- **A client's position has its own 32-bit tag.** Other nodes verify the persistence proof without knowing the digest, so that proof could not cover it.

## Wrong guesses

An independent model-run test reverted the memory and the files of real processes, and found two gaps in the first version.

| Guess | Finding | Fix |
|---|---|---|
| A revert ends the primary's connections, so a check in `Hello` suffices. | That holds only if the kernel is reverted too. A connected client read old bytes after its own durable updates. | Messages have sequence numbers, and a repeated one ends the connection. |
| A replica knows whether its branch has persisted records. | A restart forgets the last 5 s of that. `status` then advised returning the other disk, which would have hidden the loss. | Synced records count, unless the copy is their author's and has followers. |

## A false stop

One simulator seed in tens of thousands stopped a node with `data_loss`, although nothing was reverted. A follower had reported a position after its last checkpoint, restarted, found that checkpoint
damaged, and imported the primary's, all before a manager had answered it. It kept the pins of its old checkpoint, which lack that position, and no longer had its digest. So it concluded that it had never reported it.
Restored pins are valid only together with the log after their checkpoint. Until the first answer, an import therefore drops them, and a new checkpoint omits them.

## Cost

No message and no sync. Each replica hashes each record once more. A batch carries 5 more bytes, and the first reply after an advance of the persisted LSN up to 10, for one more SipHash.

## What remains

A client or another node that reconnects only after the reverted replicas have dropped the digest at its LSN is not checked: after 262,144 further records, or
a checkpoint and a restart. The hottest node appends that many in a few seconds. The value is a choice, but some such bound must exist; see [guarantees.md](../docs/guarantees.md#limits).
