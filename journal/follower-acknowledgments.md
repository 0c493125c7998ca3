# When a follower acknowledges

## Problem

A batch has two milestones on a follower: in memory, which releases votes and early acknowledgments
(S12), and synced, which releases durable ones. Reporting both doubles the messages to the primary, and
wake-ups dominate the cost of a lightly batched update.

## Options

1. One answer after the sync if syncs are faster than the measured round trip, otherwise two.
2. As 1, and also one answer whenever no reply on the primary waits for replication alone. The
   primary says so in each batch.

In both, a sync that takes over 1 ms is preceded by an in-memory answer, so a stalled disk holds back
nothing. Answering only after the sync was not built: it holds contended locks across a sync.

One node with three replicas on loopback, where a sync is slower than a round trip. Three alternating
runs of `benchmarks/replication/measure_overhead.py` on a busy 32-core virtual machine; the figures are
per durable update, summed over the replicas and their threads.

| | Option 1 | Option 2 |
|---|---|---|
| One client: batches sent | 2.10, 2.03, 2.03 | 2.18, 2.03, 2.05 |
| One client: answers | 4.08, 3.94, 3.95 | 2.63, 2.19, 2.27 |
| One client: wake-ups | 8.5, 8.2, 8.2 | 8.6, 6.9, 7.1 |
| One client: CPU, µs | 734, 516, 494 | 613, 339, 495 |
| 128 in flight: answers | 0.10, 0.11, 0.10 | 0.04, 0.05, 0.05 |
| 128 in flight: CPU, µs | 14.6, 14.9, 13.2 | 14.2, 14.9, 13.8 |

Option 2 had the lower throughput with 128 in flight in all three pairs, which looked like a
regression. It was the shared disk: in eight more pairs, half of them on tmpfs, it was ahead in six.

## Decision

Option 2. It halves the answers, and saves about one wake-up per unbatched update. It gains nothing
measurable once batches are large.
