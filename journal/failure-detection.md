# Detecting a failed primary

## Problem

A node must commit again within 300 ms after its primary is killed, paused or cut off in either
direction. A saturated machine must cause no failover, and an idle replica may use 0.5% of a core.
The first goal needs short timeouts, and the other two need long ones and few heartbeats.

## Options

| Option | Result |
|---|---|
| The manager sends heartbeats | Not built. At 50 ms and 3,000 replicas it would handle 120,000 messages/s, a pause of the manager would fail over every node, and it cannot see a cut between the replicas. |
| A follower times the last message from the primary | Not built. It misses a primary that sends but does not hear, and blames the primary for the follower's own pause. |
| A follower times the last proof that the primary hears it | Chosen. Each message carries the number of messages that the primary has received, and only its growth counts. |

The manager elects only when a majority reports no primary, so one slow follower changes nothing.

The 200 ms timeout is one timer of 100 ms and five of 20 ms. A pause of the follower consumes at most
the first and one of the others, which leaves it two heartbeats to hear from the primary. A healthy
primary keeps the first timer from expiring, so detection adds no wake-ups: an idle follower has 22
per second, of which 20 are heartbeats.

## What failed

- Followers first granted a lease on every message. A primary that could send but not hear thus
  renewed its lease until the election fenced it, and the failover took 350 ms of simulated time.
  Granting only on messages that prove both directions brought the same scenario under 300 ms.
- A stalled disk was first defined as a sync that does not finish. The simulator found two primaries
  that had no sync pending and served nothing: one waited to read its log for the followers, the other
  to load its image after a restart. Both kinds of read now count, and the primary hands over.

## Measurements

All on a 32-core virtual machine that other builds and tests shared, at load averages of 30 to 200.

`benchmarks/replication/measure_failover.py`, three runs of three trials (one run on tmpfs at raised
priority). The figure is the longest gap between two commits on the node, in ms.

| Fault of the primary | Median | Range | Trials above 300 ms |
|---|---|---|---|
| SIGTERM | 49 | 21-271 | 0 |
| SIGKILL | 206 | 180-243 | 0 |
| SIGSTOP | 249 | 211-492 | 3 |
| Cut off | 269 | 223-367 | 2 |
| Cut off, inbound only | 248 | 221-487 | 3 |
| Cut off, outbound only | 252 | 221-478 | 3 |

In each of the 11 trials above 300 ms, the p99 before the fault was already above 100 ms. No trial
undid an update. A kill costs the 150 ms lease; see [read-leases.md](read-leases.md).

Needless failovers: 48 replicas, the manager and 64 closed-loop `bench fs` clients, all pinned to four
cores for 600 s, had none, and no follower reported a silent primary. Neither did 600 replicas under
`bench kv` for 20 s at a load average of 110.

The cost that remains: a primary that is not scheduled for 200 ms is replaced, because nothing
distinguishes it from a paused one.

## A saturated primary

200 nodes of three replicas and 4,000 clients on one machine had 12 needless failovers in 10 s. That run was not repeated. The guess was that run queues delay every heartbeat, but the same load per core on 6 cores
had none, and neither had twice as much. It takes a primary that needs more than its share of a CPU, so the runs below use
`measure_scale.py`'s setup with `--nodes 60 --replicas 3 --clients 400 --depth 64 --zipf 1.6 --directories-per-node 32 --duration 8s --proxy 8`, on 6 cores of a busy machine.
Temporary log lines timed the phases of each pass. Only the hottest node failed over, for four reasons:

| Evidence | Cause | Change |
|---|---|---|
| Passes of 100 to 260 ms, with 60 ms of CPU time | Timers and output wait for the end of a pass | A pass ends after 20 ms of events, and reads the followers' answers first |
| A hand-over for a stalled disk, after five passes without a sync | The results of worker threads, which write beyond the end of a segment, waited behind the sockets | They are served in every pass |
| A second election 4 ms after a promotion | The old primary's last report counted as contact with the new one, until its next report arrived | Only reports of the new ballot count |
| One `Decision` took 120 ms of CPU time | Probably the queue of waiters that it released | Bounded separately, after these runs |

Four alternating runs each. A gap is a time over 140 ms between two proofs at a follower, and a slow sync takes over 200 ms:

| Design | Gaps | Silence reports | Failovers | Slow syncs | Thousands of updates/s |
|---|---|---|---|---|---|
| Neither | 9-23 | 11 | 2 | 5 | 20.7-22.9 |
| Split passes | 0-3 | 0 | 0 | 17 | 16.5-21.0 |
| Also the workers' results first | 0-1 | 0 | 0 | 0 | 15.6-21.5 |

The throughput looked 15% lower, so the limit was varied, with the workers' results first. Five runs each:

| Limit | Gaps | Failovers | Thousands of updates/s |
|---|---|---|---|
| None | 1-43 | 2 | 14.9, 17.9, 18.1, 20.2, 28.0 |
| 40 ms | 0-28 | 2 | 16.4, 17.7, 18.7, 19.9, 24.5 |
| 20 ms (chosen) | 0-3 | 0 | 14.9, 15.4, 16.3, 22.1, 23.4 |

A cost of up to 15% on such a node is neither shown nor excluded. With the default skew, 40 nodes and 16 in flight, the limit gave 25.5 and 32.5 against 17.8 and 23.3. No timeout or lease changed.

Not built: sending a heartbeat without waiting for the end of its pass. It would shift the heartbeats, but there would still be one proof per pass. A primary that gets 18 ms of CPU time in 220 ms is still replaced,
as an earlier run with split passes showed.

## Idle replicas

The busiest idle replica used 0.62% of a core with three replicas, and 4.0% among 1,000 nodes. It was node 0 both times, and it was not idle: it shares the set-up's updates with every node, and was still
[opening its connections](peer-connections.md), with `connect` alone at 22% of its samples. At 1,000 nodes it used 6.7% (under `perf`) and 1.5% in the first two intervals of 5 s, and after that no replica exceeded 0.11%. The benchmark now prints four intervals.

A settled primary with two followers used 0.28 to 0.44% in the mean, depending on the machine's load. Of its samples, 35% are the sends of heartbeats, which on loopback wake the follower, and 30% are `epoll_wait`. Only
a longer heartbeat interval, and so a later detection, would lower that much. Nothing was changed.
