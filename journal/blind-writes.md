# Writes without a compare, and dependency waits

## Problem

Multi-node updates that overwrite one shared word, such as a modification time, exclude each other for a round trip. They also made three dependency waits per commit, even on tmpfs.
Separately, an early write that conflicted with nothing waited on a slow disk for its own session's earlier writes.

## Needless waits

An update votes on its other nodes at once, and then waits in the hot node's queue. By its commit those votes are old, and long persisted. The hot node did not know that, since it
watched a point only after the commit, or with four or more participants never. So the next update waited for an answer that was already due.

Now a decision omits the points that the client knows to be persisted, and a node watches a point when it reaches half the age limit, or when its request queues for locks.

| `simulated_contention --blind`, 64 sessions | Waits per commit, before | After | Commits/s, before | After |
|---|---|---|---|---|
| 3 participants | 1.29 | 0 | 8,145 | 8,310 |
| 5 participants | 1.99 | 0 | 8,010 | 8,240 |

That is one commit per round trip of 120 µs. The simulated rate hardly changes, because another update takes the lock meanwhile. On 16 real nodes in tmpfs the waits fell from 2.9 to 0.11 per commit.
That was one run at a load average of 100, where a sync can really be late.

## A session's own points

The limit on the age of a point also applied to the points that a request brings from its session. `simulated_rollback --sync-us 10000`, one replica, of about 40,000 updates in the last 200 ms:

| The limit is 100 ms for | Undone, three-node updates, 3 seeds | Independent updates within the p99 | Undone, one-node updates, 1 seed |
|---|---|---|---|
| Nothing (0.2.1) | 141-157 | 95.9-97.6% | 14 |
| **The session's points in a request for one node** | 87-228 | 95.4-97.5% | 43 |
| The session's points in every request | 329-447 | 96.0-97.3% | |
| Those, and a vote on a log that is behind | 415-652 | 93.8-94.9% | |

The last two rows miss the target of 1% undone, so a multi-node update still waits. The second triples a loss of 0.04%, and was kept.

## Ordering by timestamps

Such writes could share their lock. Each vote carries its node's logical clock, the commit takes the highest, and a word keeps the write with the highest timestamp.
`experiments/ordered_blind_writes.py` checks random schedules of four transactions on three words against every serial order. Of 30,000 schedules:

| Rules | Not serializable | Contradicts the order of acknowledgments | Wrong after an undo |
|---|---|---|---|
| Exclusive locks, as today | 0 | 0 | 0 |
| Timestamps, with all three rules below | 0 | **46** | 0 |
| Reads do not advance clocks | 594 | 56 | 26 |
| The acknowledgment does not wait for the decisions to arrive | 0 | 561 | 23 |
| An undo restores the replaced bytes, instead of the highest surviving write | 0 | 46 | 1,402 |

The scheme needs a clock in every read and decision, a second round trip before each acknowledgment, and the losing writes in the undo data. The guess was that these rules suffice. They do not.
In seed 427, A is acknowledged before B starts on another node, whose clock is behind. C is open on both nodes meanwhile, and gets a timestamp between them. The only serial order is then B, C, A.

It was **not built**. It would weaken the order that applications see, and add a round trip. `maximize` already gives a modification time without a lock wait.
