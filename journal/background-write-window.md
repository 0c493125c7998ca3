# How much a background writer may leave unsynced

## Problem

A second model tested the [backlog limit](early-backlog-limit.md) on real processes. Each replica had its own `fault_disk`, extended by a constant
bandwidth. Eleven kinds of burst passed. Steady early updates at 5 to 75% of the bandwidth did not: a power loss undid results
that were 229 to 241 ms old (KB18). The log's sync had waited for the replica's own prewritten segment. `PacedTransfer` pauses for seven times
the duration of each write, and a write cache makes that duration nearly zero.

| Disk of 1 to 20 MiB/s | Runs with an overdue result, before | After |
|---|---|---|
| Each write waits for its transfer | 0 of 5 | Not repeated |
| A cache drains at that rate, and a sync waits for it | 4 of 5 | 0 of 5 |
| A sync transfers its file's writes | 8 of 8 | 0 of 5 |

## Options

A writer now syncs after each *window* of bytes. The question was its size.

| Option | Result |
|---|---|
| A constant | Rejected on paper: 64 KiB per sync limits a checkpoint to 1.6 MiB/s at a latency of 40 ms. |
| Double it while a window takes little longer than the disk's fixed latency, which the smallest window measures | Failed 3 of 10 runs. A saturated log inflated that measurement, so the window grew to 250 ms. A window from before an idle period was also too large. |
| **Scale the previous window to 40 ms; start at 32 KiB after an idle second** | Kept. On a disk of 0.5 MiB/s that start still made 4 results overdue, so it is now as many blocks as the log syncs in 40 ms, up to 32 KiB. Three runs at 0.3 and 0.5 MiB/s then had none. |

A disk with a latency above 40 ms would stay at 32 KiB, so three rules allow more. A window may have the size of the log's latest frame, if that
was synced in time for an early result. Beside slower frames it may have their bytes, scaled to 40 ms. And the time of a window of one block does not
count. Longer windows for a node without early results [delayed those of other nodes](bugs/CZ4.md).

## Side effects

Checkpoints take longer, so a copied one needs more log to become consistent. That exposed a gap: a follower reported no progress in that phase, and
a graceful stop gave up after 10 s (`StopWaitsForACopyingVoter`). `copied_bytes` now counts those records.

The import of a checkpoint has no window, since that replica syncs no new record meanwhile.
