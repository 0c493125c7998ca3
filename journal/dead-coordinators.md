# When participants take over from a coordinator

## Problem

A coordinator that dies or is descheduled between its prepares and its decisions leaves locks behind. Sinfonia
frees them after a timeout, so every waiter stalls for that long. Resolving too early aborts healthy
minitransactions whose prepares are still in flight. [in-doubt-resolution.md](in-doubt-resolution.md) has the protocol; this entry has the timing.

## Measurement

`minitx bench hot --scenario killed-coordinator` and `stopped-coordinator` stop a real process after each of the first five messages of a three-node commit. They time a
conflicting durable minitransaction from the signal, its own commit included. Every resumed coordinator committed exactly once.

The 32-core VM was shared with builds and other tests. A run has 58 to 249 trials, so its p99 is one of its three slowest.

| Milliseconds | Load average 25-35, one run: p50 / p99 | Load average 160-200, three runs: p50 | p99 | Target p99 |
|---|---|---|---|---|
| SIGKILL, 1 replica | 1.4 / 5.2 | 1.9-3.5 | 4.4, 4.5, 12.9 | 5 |
| SIGKILL, 3 replicas | 2.6 / 9.1 | 2.1-5.1 | 14.6, 16.6, 21.0 | 5 |
| SIGSTOP, 1 replica | 1.8 / 2.4 | 2.5-5.3 | 4.2, 7.4, 53.7 | 10 |
| SIGSTOP, 3 replicas | 4.2 / 10.0 | 3.4-7.3 | 7.2, 13.6, 61.6 | 10 |

The medians are a few round trips. The tails miss the targets in most runs on this machine, where an ordinary two-node update had a p99 of 5 to 36 ms
at the higher load. A silent network cut was not measured; to the participants it looks like SIGSTOP.

Killing 10% of 200 clients at 5,000 updates/s (`bench kv --nodes-per-update 2 --kill-fraction 0.1`) changed the p99 of the next 100 ms by 1.0 to 2.8 times against the median of the
500 ms before. Five of the six runs were under 1.3.

## Should participants resolve a contended vote at once?

By default, a vote that blocks a waiter gives its coordinator two round trips, and at least the 1 ms that its other prepares may take to arrive.
`experiments/eager_resolution.patch` starts at once instead, either by polling the other participants or by sealing their votes, which saves a further round trip.

`--scenario deadlock --nodes-per-update 3`, one replica, data in tmpfs, three alternating runs. The starved clients ran at nice 10 on two
cores with four busy loops, while 500 updates/s from other clients observed the same word.

| | Default | Poll at once | Seal at once |
|---|---|---|---|
| 32 clients, closed loop: commits/s | 1,989-2,349 | 2,233-3,394 | 1,006-1,013 |
| Its attempts per commit | 1.00-1.01 | 1.00-1.01 | 3.16-3.25 |
| 1,000 updates/s: p99, ms | 4.7-9.7 | 5.8-6.8 | 121-180 |
| Observers of starved clients: p99, ms | 4.1-4.5 | 2.8-6.9 | 5.2-11.5 |
| Stopped coordinator: p50, ms | 1.5-1.6 | 0.7-0.8 | 0.7-0.8 |

Sealing at once aborts every minitransaction that is still queued on another participant. Polling at once saves 0.8 ms behind a stopped coordinator, and is otherwise
within the noise. It adds a query and a reply per participant to each contended commit, and it aborts a prepare that a peer's query overtakes, which
loopback makes rare and a real network does not. The default stays.

Neither variant pushes votes without forcing an abort. That would avoid those aborts, but needs a new message and was not built: the most that it can gain is the same 0.8 ms.
