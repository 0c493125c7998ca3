# How many unpersisted bytes an early result may cover

## Problem

The limit was a constant 4 MiB. A disk of 1 MiB/s needs 4 s for that, so a power failure undid early results far older than 200 ms
(KB18, `CrashAfterABurstOnASlowDiskUndoesNoOldAcknowledgment`). The sync latency rises only after the burst is written, which is too late.

## Options

| Option | Result |
|---|---|
| A smaller constant | Rejected on paper: any constant fails on some disk, and 32 KiB would pause updates in every sync of a busy node. |
| Probe the disk at the start | Rejected on paper: it misses the followers' disks and every later change. |
| Scale the latest sync to 50 ms | Kept as one bound. It is not enough: 4 KiB in 0.5 ms would allow 400 KiB, and a throttled disk completes small writes at full speed. |
| Allow twice the largest sync of the last second, and at least 32 KiB | Kept as the other bound. |
| End a log frame after its early records, in place of pausing updates | Rejected on paper: followers build their own frames, so the boundary would have to travel with each batch. |

A low limit must withhold early results without limiting throughput, which needed two more changes:

- Updates pause only while a point that allowed an early result is unpersisted. Before, they paused for any earlier record. Durable updates of one node create no such point.
- After a pause, the next sync gives no early results, so the waiting updates all run. That sync is large, and raises the limit in one step.

## Cost on a fast disk

`bench kv --clients 4` on two nodes of three replicas, in updates/s. The three runs alternated with 0.4.0 at a load average near 90, so they show only that nothing got slower.

| Options | 0.4.0 | With the limit |
|---|---|---|
| `--ack early --depth 16` | 28,900, 29,600, 34,300 | 32,800, 31,300, 32,400 |
| The same with `--nodes-per-update 2` | 18,300, 18,500, 17,800 | 19,600, 22,600, 22,200 |
| `--depth 64` | 61,400, 65,200, 63,100 | 63,500, 69,200, 68,100 |

The first update above 32 KiB after a second of small ones has durable latency.

## What remains

A disk that stalls or slows down after the result, which [no design can foresee](../docs/guarantees.md#limits). That includes the bursts of other nodes on the same disk.
