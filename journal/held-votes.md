# Holding a vote until it is persisted

## Problem

A vote that leaves before its sync creates a point that three parties must follow: the client needs a
watermark from each participant, and each participant needs one from every other, to drop its undo data.
A durable two-node update then takes 12 messages besides replication, and an extra follower
acknowledgment per vote. In durable mode the client waits for the sync in any case.

## Options

1. Every vote leaves as soon as it is replicated. Locks never wait for a sync.
2. In durable mode the vote waits for its sync, so the vectors are empty and 6 messages remain. When the
   vote blocks a waiter it leaves at once, and the client hurries the other participants.

`bench kv --nodes-per-update 2 --rate 24000`, 12 nodes of three replicas on 12 VMs, 1,000 clients on 10
VMs, TLS, alternating runs of 5 s:

| | p50, ms | p99, ms | Client CPU, s | CPU of one primary |
|---|---|---|---|---|
| 1. Immediate | 7.4, 8.7, 7.2 | 39.9, 27.4, 15.7 | 32.2, 33.6, 33.4 | 35%, 42%, 44% |
| 2. Held | 5.6, 5.8, 6.0 | 18.4, 35.8, 25.9 | 29.1, 30.5, 31.9 | 38%, 37%, 39% |

The median falls by about a fifth. The p99 of these machines varies too much to show anything.

## Choice

Option 2. It bends the rule that no lock is held across a sync, but only for locks that have no waiter. A
waiter pays at most one more round trip, and never a sync. Option 1 remains in use for early
acknowledgments, read-only minitransactions and turns at a hot range; setting `await_persistence` to
false in `AttemptRunner::send_prepares` selects it for everything.
