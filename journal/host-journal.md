# One sync per host

## Problem

After [host links](host-links.md), an update cost the servers 170 to 190 µs, and its median latency on the dense cluster was three times the floor's.
I had dismissed a shared journal, because it "would not remove a follower's wake-up". That assumed that the follower still handles each batch.
A profile by role, of 3 s on a server VM of the quarter cluster, in samples of 1 ms:

| | Samples | Of them |
|---|---|---|
| 13 primaries | 4,976 | 608 submit log writes |
| 25 followers | 4,390 | About 1,100 decode and apply records. The rest is the cost of each pass. |
| The kernel's disk workers | About 1,400 | |
| The proxy | 2,252 | |

A follower decides nothing before its sync, so the proxy can answer for it. That also removes two waits for a slot from the commit path.

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who keeps the entries of a dead follower? | Its hard link to the file. The proxy starts a new file, and never reads one. | Copying live entries forward, or into a file per follower, needs recovery in the proxy and races with a restarting reader. |
| How does a follower fence a proxy that works? | It asks for the close of the stream, which follows all held bytes. | Reading the journal at each election costs 8 MiB per follower, and ends the file for the whole host during a failover. |
| And one that hangs? | It seals the file through its own link. The proxy checks that before each receipt, with one `lseek`. | Making the follower a non-voter is not enough: when all replicas are present it reports its log, and the proxy could acknowledge more afterwards. A flag in the ring does not survive the follower's restart. |
| Order of the frames | None. Each batch names its predecessor, and the log id excludes erased logs. | Sequence numbers need a head and a tail, and truncations would have to be journaled. A resurrected tail equals a crash before the truncation. |
| Receipts before the sync, for early acknowledgments | None; the follower gets such a batch at once if syncs are slow. | The proxy's memory is lost without the follower's, which would have to stop voting. |
| The primary's own log | One write per round trip | A journal entry for the primary needs a second protocol. Leaving the primary out of the majority turns the faster of two followers into the slower. |

The simulator detects the removal of each of the three steps: 20 of 347 seeds fail without recovery, 15 of 600 without revocation, and 4 of 400 without the
seal. The seal needed a fault of its own, which cuts the followers off from proxies that still hear the primary; without it, 600 seeds passed.

## Each step's gain

Quarter cluster (50 nodes on 4 server VMs, 1,000 clients, 75,000 updates/s), single runs of 6 s. The first two rows are from other VMs than the rest.

| | p50, p99 (ms) | Replicas, proxies (µs per update) | Syncs of replicas per update |
|---|---|---|---|
| Before | 16.0, 35.3 | 140, 29 | 0.81 |
| Journal, 8,000 wake-ups/s | 15.9, 35.8 | 85, 29 | Not recorded |
| Before | 17.2, 38.9 | 159, 30 | 0.79 |
| Journal and one primary write per round trip, 24,000 wake-ups/s | 12.8, 34.8 | 112, 43 | 0.15 |
| The same, 12,000 | 15.0, 36.9 | 85, 33 | 0.13 |
| The same, 8,000 | 17.4, 37.4 | 77, 30 | 0.11 |

The followers' samples fell from 4,390 to 980. The primary's delay lowered its submissions from 919 to 344 samples. With followers out of the count, the
same wake-up rate gives the primaries much shorter slots, so the rate needed a new default.

## Replicas of one node on one host

They have a direct connection, which bypasses the journal. From 24 servers on a host they use the proxy instead. 7735863 ran alternately with and without that rule on an
idle 32-core AMD EPYC VM: `measure_scale.py --nodes 16 --replicas 3 --node-size 256MiB`, three runs each, all verified and without an error or a failover.

| Load | Figure | Direct | Through the proxy |
|---|---|---|---|
| 320 clients, 24,000 updates/s, 5 s | µs per update, `/proc/stat` | 644, 598, 610 | 292, 288, 289 |
| | µs per update, replicas' clocks | 426, 402, 398 | 111, 109, 110 |
| | p50, ms | 4.1, 4.4, 4.4 | 2.4, 2.4, 2.5 |
| | p99, ms | 7.1, 7.8, 7.3 | 4.4, 4.2, 4.4 |
| 320 clients, closed loop, durable, 3 s | Updates/s | 56,000, 54,500, 61,200 | 84,100, 86,700, 86,400 |
| | p99, ms | 10.4, 9.5, 9.9 | 6.9, 6.7, 6.6 |
| The same, early | Updates/s | 53,300, 53,400, 55,600 | 76,100, 81,100, 70,800 |
| | p99, ms | 15.5, 15.6, 15.2 | 8.4, 7.7, 9.5 |
| One client, durable, 1 s | Updates/s | 1,254, 1,221, 1,261 | 1,172, 1,640, 1,215 |
| | p50, ms | 0.77, 0.78, 0.74 | 0.77, 0.56, 0.75 |
| The same, early | Updates/s | 2,113, 1,972, 1,976 | 1,288, 1,402, 1,275 |
| | p50, ms | 0.46, 0.48, 0.48 | 0.73, 0.66, 0.73 |

The rule stays, because the main job is durable updates under load. Its cost is the last case: one client's early acknowledgments are 35% fewer per second, and
no faster than durable ones, since the proxy sends a receipt only after its sync. Only 48 replicas were measured, so the threshold of 24 is an estimate.
