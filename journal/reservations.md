# Reservations across nodes and under overload

## Problem

A reservation was a read lock of one node, held for one session ([hot-ranges.md](hot-ranges.md)). That failed in three ways.

- With hot words on two nodes, each of two sessions held one reservation and waited for the other until it expired. A failure also showed the bytes of only one node, so a retry was stale on the other.
- A retry in a new session was not recognised.
- Under overload the oldest waiter got the reservation, and timed out before it could use it.

`benchmarks/simulated_contention` reproduces all three with the production code in simulated time. A message takes 20 to 100 µs, and a sync 250 µs. The tables are single runs with
one replica, 64 sessions and early acknowledgments, in commits/s. Real runs only confirmed the direction, since builds and tests kept the machine's load average at 70 to 130.

## Options for the order

Only the first and the last were built. The others were rejected by counting round trips per commit, for words on *k* nodes. One session that reads and then updates needs 2.

| Option | Round trips | Objection |
|---|---|---|
| One reservation per node, in any order | Unbounded | Deadlocks until an expiry |
| Acquire them one by one, in node order | *k* + 1 | 22% of one session's rate at 8 nodes; the first reservation can expire during the wait for the next |
| Queue on all nodes at once, by start time | 2 | Every waiter holds some reservations, so thousands need deadlock detection. That was the first version's collapse. |
| Only the lowest node's reservation | 2 | Updates of different, overlapping sets of words invalidate each other without bound |
| **One queue, then a read that reserves everywhere; an update yields only to older reservations** | 2 | A failure needs a multi-node read |

The last is timestamp ordering. Nobody waits while holding anything, so reservations left the lock table, and the queue policy lost its special cases.
It takes 2 round trips and not 3 because the next request is granted when the update *arrives*. The next read then reaches the nodes together with the decision.

| Load | One session | Before | After |
|---|---|---|---|
| 2 nodes, retry with the returned bytes | 3,535 | 140 | 3,339 |
| 2 nodes, retry after a new read | | 20 | 2,320 |
| The same in a new session each time | | 645, and some sessions never commit | 2,330 |
| 8 nodes, returned bytes | 2,980 | 5 | 2,861 |
| 8 nodes, new read | | 0 | 1,972 |
| A random pair out of 4 nodes | | 395 | 3,040, at 6 attempts per commit |
| One hot word in two-node updates, new session each time | 7,115, without a read | 6,940, at 48 attempts, and some sessions never commit | 3,800 |

The last row shows the price of fairness. A session that keeps the word needs one round trip per commit, and passing it on needs two. So against a session that never reads, the rate is 53%.

### What the first version got wrong

Contenders must meet in one queue, and a first failure comes from whichever node answers first. Several queues are safe, but grant at the same time, and all holders except the oldest lose their attempt.

| Change | Load | Before | After |
|---|---|---|---|
| A commit keeps all its failed ranges marked as contended, and a retry takes the lowest | 2 nodes, 4,000 sessions in 1,000 clients | 3.98 attempts | 2.00 |
| | 2 nodes, offered 10 times the capacity | 2,245 | 3,455 |
| A failure names the queue of the range's last reservation | 2 nodes, 2,000 or 3,000 clients without history, offered twice the capacity | 2,620 | 3,400 |
| | The same on 8 nodes | The simulation did not finish | 2,935 |

## Overload

| Order | Result |
|---|---|
| Oldest first | 695 of 3,835 commits/s at 4 times the capacity with a timeout of 100 ms |
| Oldest first, but skip those with too little time left (not built) | The backlog lasts for a whole timeout after the overload. A margin that is estimated too high rejects everyone, and then gets no new samples. |
| Newest first (not built) | In a closed loop, the session that has just committed wins again |
| **Oldest first, and recent arrivals first while the queue cannot be served in time** | 3,825; normal latency 0.7 s after the overload, even with timeouts of 5 s |

A timeout of a waiter cannot be the sign of overload. Once recent arrivals are preferred, the old ones always time out, so 4,000 sessions in a closed loop would never return to the fair order.
The queue's length times its grant interval does not depend on the order.

A burst that the queue *can* serve within its timeouts looks exactly like many sessions in a closed loop. It is served in order, and delays later requests until it has drained.

### Abandoned reservations

The first real run still fell from 444 to 84 commits/s. The benchmark, like `execute_with_retry`, gave each attempt a whole new timeout, and ended the loop at the first one. Half the
reservations thus went to loops that had already failed. Both now pass the remaining time.

Each abandoned reservation also cost 5 ms plus twice the *longest* recent delay of a use. It now lasts 1 ms plus three times the *mean*, and a slow session gets more time only for its own second request.

| 0.5% of the messages delayed by 1 to 30 ms | Longest delay | Mean delay |
|---|---|---|
| One hot word in two-node updates, closed loop | 1,800 | 1,999 |
| Offered 8,000/s | 948 | 1,212 |
| The same, with a new timeout per attempt | 186 | 308 |
| Three hot words, closed loop | 446 | 656 |
| Offered 8,000/s | 276 | 448 |

## On real processes: the queue moves to the client

`benchmarks/scenarios/measure_contention.py` showed a collapse that the simulation had not: there, a message cost no CPU time, and an abort ended an operation.

The first guess was abandoned reservations again. A trace of 3,111 grants had 20 expiries, so it was wrong. Every hop of the serial chain was slow, because the node and the
clients were busy with requests that could not succeed. Each cost a prepare, a revocation and two replies, and about three times over: an expired minitransaction returned at seven eighths of its timeout, and
the loop filled the rest with short attempts. At 20,000 operations/s, node 0 counted 51,000 forced aborts in 1.4 s. It now counts 24.

Two changes went in together, and were not measured apart. An expired minitransaction reports its abort at the deadline. And a client keeps one request in the node's queue, and queues the others itself (`ReservationWindow`).

| Goodput / capacity, early, one word; one run on an idle 32-core VM | 2 times, 0.1 s | 10 times, 0.1 s | 4 times, 1 s |
|---|---|---|---|
| 1 replica, before | 0.89 | 0.35 | 0.43 |
| After | 1.01 | 0.96 | 0.87 |
| 3 replicas, before | 0.91 | 0.32 | 0.61 |
| After | 0.81 | 0.78 | 0.77 |

On a machine with a load average of 25 and more, three replicas kept 0.5% to 6% at 10 times before, and 17% after. A chain of round trips stays sensitive to any other load on its clients' cores.
In simulation, a loop that gives each attempt a whole new timeout rose from 52% to 100%, since it no longer repeats an attempt just before its deadline.

Two levels of queues must agree on when they are overloaded:

| Design | Result |
|---|---|
| Each client detects its own overload, and gives the requests of its backlog a new start time | A client that has not detected it keeps its seniority, gets all that it asks for, and so never does. |
| Local waiting gives at most 500 ms of seniority (not built) | A client with 500 sessions starves beside 100 clients with one each. |
| Send everything until the first timeout (not built) | The node is flooded for two timeouts before that helps. |
| One bit makes the node serve in the order of arrival | Equal shares, but a new request waits for one request of every client's backlog. |
| **Three states: normal, overloaded, backlog. A backlog request goes last, and has its own slot in the client.** | Recovery in 0.6 s with timeouts of 5 s |

The first four objections are by reasoning. All three designs that were built showed a recovery of 3 s, until a fault in the test was found: the simulated client's clock ran fast, so its load retried
every expired operation. Only the last design was run after that, so a simpler one may have sufficed.

A client grants only one request in a pass through the node's queue, so the smoothed grant interval took seconds to converge. The queue now divides the oldest waiter's wait by the grants during it, which needs no estimator.

One open request could block its client's others for a whole timeout, if it had left the queue and waited for a point of a failed node. It therefore stops counting after 100 ms, the longest reservation.

## What remains

| Case, under overload | Share of the closed-loop rate | Cause |
|---|---|---|
| Every operation starts with a read of two hot nodes | 54% at twice the capacity, 42% at 10 times | Those reads lock both words, and an update waits for them or deadlocks with them |
| Delayed messages, as above | 69 to 81% | Not isolated |

With one replica and early acknowledgments, real processes keep only 37% to 70% of one session's rate on words of several nodes. Simulated time gives 64% to 100%, with the same number of round trips. The
cause is not isolated. A guess is that one busy client is woken faster than sixteen idle ones in turn.

## One and a half syncs

A durable loop over two nodes needed 1.5 syncs per commit on a disk with syncs of 8 ms. A commit record is lazy: nobody waits for it, and it got a sync of its own after 5 ms. That sync
started when the vote's sync ended, just before the next vote arrived, which then waited for both. The following commit record shared that vote's sync, so the loop alternated between one and two.

| The lazy delay | 8 ms, 2 nodes | 8 ms, 3 nodes of 3 replicas | 40 ms, 3 nodes |
|---|---|---|---|
| 5 ms from the record | 81 | | |
| 5 ms from the end of the last awaited sync | 116 | 87-99 | 14-16 |
| Likewise, but as long as a sync takes (kept) | | 110 | 24 |

The second row still lost when the nodes' syncs ended more than 5 ms apart.

## What it costs elsewhere

Against 0.2.1, alternately, on the same busy machine. The new code includes the other changes of its release, such as the proxy links.

| Scenario | 0.2.1 | Now |
|---|---|---|
| `killed-coordinator`, 1 replica, three runs: p50; p99, ms | 0.9-1.1; 7.3-16.9 | 0.9-1.1; 5.5-13.7 |
| 3 replicas | 1.0-1.2; 7.1-7.8 | 1.1-1.6; 7.3-7.7 |
| `stopped-coordinator`, 1 replica | 1.4; 3.7-12.0 | 1.4-1.8; 6.6-14.1 |
| 3 replicas | 1.4-2.0; 6.9-7.3 | 1.6-1.8; 5.3-10.5 |
| `simulated_rollback --sync-us 10000`, updates undone: 1 replica, three seeds | 141-157 | 87-228 |
| 3 replicas, two seeds | 146-157 | 135-161 |
| `bench fs --scenario shared-directory`, two runs, updates/s | 19,900-33,200 | 21,000-32,900 |

All ranges overlap. The real runs are too noisy to show a change of less than about a third.
