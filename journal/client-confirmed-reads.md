# Reads in one round trip without a clock

## Problem

Since [leases are off](read-leases.md), a read takes two round trips in sequence: client to primary, and primary to a follower.
The intended workload has four reads per update, on a network where a round trip takes 2 to 3 ms.

## Options

Both are built. `client_confirms_reads` selects between them.

1. **The primary confirms.** The reads of all clients in one pass share a message to each follower and its answer.
2. **The client confirms.** It asks a follower for its ballot while it sends the read. Only the reads of one client, on one node and in one
   pass, share that request. It covers read-only minitransactions on one node, and their failed compares.

In the first sketch of option 2, the primary's reply named its voters. Now the `Prepare` names the incarnations that the client asks, and the primary checks
them. The check is the same and happens at the same time, but the reply does not grow, and a primary that disagrees confirms the read at once.
The cost is that a client must know the incarnations, so the primary confirms its first reads of each node.

## What the model showed

`verification/failover.pml` got a read that begins after a later primary has served, with the two replies in either order, and a replaced follower that runs on.

| Options of `check_model`, after `-DCLIENT_CHECK` | Result |
|---|---|
| None | Safe, 1,347,928 states |
| `-DREPLACE` | Safe, 1,846,552 states |
| `-DREPLACE -DMAX_RESTARTS=2` | Safe, 11,901,489 states |
| `-DREPLACE -DMAX_BALLOT=3` | Safe, 65,266,280 states |
| `-DNO_BALLOT_COMPARISON` | Fails |
| `-DNO_FRESH_REQUEST`: a reply that precedes the read counts | Fails |
| `-DREPLACE -DNO_INCARNATION` | Fails: the replaced follower confirms the old ballot |
| `-DNO_INCARNATION -DNO_VOTER_CHECK` | Fails: a restarted follower confirms its stored ballot |

The model has one node, so it says nothing about reads on several. The primary still confirms those: their read locks must
overlap in time (S6), and a ballot that was current when the read began does not show that it was current when the lock was taken.

The simulator turns the setting on in 30% of its seeds, and in half of those of the `stopped_clocks` profile. With the ballot comparison
removed from the client, 3 of the first 146 seeds of that profile failed with `dependency_cycle`. A promise check of 15 faults with the setting on found no violation.

## Measurements

`benchmarks/replication/measure_reads.py`: one node with three replicas on loopback, Python clients, open loop, reads of 128 bytes at one address.
The runs alternated, on a 32-core machine at a load average of 110 to 145, so the latencies are mostly scheduling noise.
Messages are the read and its reply, the counted messages between the replicas, and for option 2 the request and its reply.

| Load | Who confirms | Messages per read | Replicas' CPU per read, µs | Client's CPU per read, µs | p50, µs |
|---|---|---|---|---|---|
| 1 client, 1,000 reads/s | Primary | 6.1 | 84, 83, 88 | 105, 103, 112 | 822, 1,598, 371 |
| | Client | 4.1 | 49, 47, 48 | 118, 125, 120 | 425, 893, 295 |
| 32 clients, 6,000 reads/s | Primary | 5.3, 5.1, 4.7 | 71, 69, 65 | 124, 125, 121 | 375, 596, 1,038 |
| | Client | 4.0 | 37, 35, 38 | 113, 118, 130 | 495, 398, 429 |
| 96 clients, saturated | Primary | 2.9, 3.3, 3.5 | 43, 46, 46 | 192, 183, 154 | |
| | Client, two runs | 4.0 | 54, 38 | 226, 158 | |

We expected option 2 to cost more CPU. At these rates it halves that of the replicas, because it wakes one follower and not two, and the primary once and not twice.
Option 1 needs fewer messages once a pass has more than two reads. We expect that on a server that runs once per slot of its proxy, where
option 2 also doubles the messages that pass the clients' proxies. Loopback shows neither that nor the saved round trip.

## Decision

The setting stayed off, and 900511b has its code. [Reads that the proxies confirm](proxy-confirmed-reads.md) have replaced it.
