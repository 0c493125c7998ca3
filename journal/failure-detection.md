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
