# 200 nodes and 4,000 clients on one machine

## Problem

The target is 300,000 durable updates/s. **It is missed**: direct connections first peaked at about 115,000, and [a proxy](proxy.md) with 16 updates in flight per client sustains 249,000.

Figures are from `benchmarks/scale/measure_scale.py` on an otherwise idle 32-core AMD EPYC virtual machine with one virtio disk. They are single
runs of 6 to 8 s unless a range is given. Other tenants of the host took up to 15% of the CPU time in some runs, so differences under 15% are not established.

## Roofline

`benchmarks/scale/measure_floor 200 4000 1` reached 219,000 bare synced round trips per second. The default mix needs 1.36 per update, which bounds the
machine at 161,000 updates/s with one update in flight per client, before any decision message. The target would need fewer messages, not cheaper ones.

In the profile no function of minitx reaches 2% outside the hot node. Wake-ups, context switches and the lookup among 1.6 million sockets lead it.

## Overload

With Zipf traffic node 0 saturates first, and a closed loop then moves nearly every slot into its queue. At `--clients 4000 --depth 4`:

| Step | Evidence | Result |
|---|---|---|
| Start | 0.25 to 0.40 refusals per commit record; the timeouts continued after the load ended | 75,000/s; 6,944 timeouts of 5 s |
| Group equal reads, adds and maxima among the waiters | `find_older_waiter` had 76% of node 0's samples | 29% of its samples; still collapses |
| Also order the short accesses by word | Masked bitmap writes share a bucket | 6% of its samples; still collapses |
| Serve sync completions and outgoing connections in every pass | Node 0's log was unpersisted for 5 s, because the completion queued behind 4,000 sockets | Refusals 13,544 to 19, dependency waits 30,252 to 5,869; longer pacing was added in the same step |
| All of these | No refusals or revocations | 92,000/s; 90 timeouts of 10 s |

The middle three rows are from a busy machine. In the last run the rate still fell to 37,000/s by the eighth second. Node 0 keeps a lock convoy, and
resolvers abort its queued prepares (20,734 against 73,564 commits in one run), which clients retry at once. Polls start after at most 5 ms, however slow normal
decisions are. Removing that cap was not tried, because lock waits feed the estimate and could slow deadlock resolution. Admission control at the node is the likely fix.

## Batching

`minitx up` gives each server its own session, and Linux's autogroup scheduling then prefers it to the 4,000 clients, which share one. A server is
never late enough to batch, and its own run-queue delay would not show the overload. `PassPacer` therefore reads the machine's runnable count.

| At depth 1 | Updates/s | Server CPU per update | Client | Syncs per commit record |
|---|---|---|---|---|
| No pacing | 101,600 | 145 us | 150 us | 0.58 |
| 100 us per queued thread and CPU, up to 4 ms | 113,700 | 110 us | 131 us | 0.50 |
| 400 us, up to 10 ms | 117,300 | 98 us | 131 us | 0.28 |

The last is kept, but starts only above 8 runnable threads per CPU instead of 1, so that bursts add no latency. That threshold is a judgment, and depth 1 was not measured again with it.

`SCHED_BATCH` for all processes (`chrt -b 0`) gave 87,700 against 75,000, and later 106,600 against 92,300, both at depth 4.

## Further attempts, each by itself

| Attempt | Measurement | Decision |
|---|---|---|
| `SCHED_BATCH` | 80 clients at 6,000 updates/s, three alternating runs: p50 0.71-0.83 against 0.69-0.82 ms. On 10 cores beside other load: 1.4-3.3 against 1.1-2.3 ms. Behind a proxy at depth 16: 255,000 against 249,000-263,000 updates/s. | Not set: no gain behind a proxy, and a client's policy belongs to its application. |
| Pure TCP acknowledgments | Direct connections send 0.8 delayed acknowledgments per update, of 5.3 segments; a proxy sends none. | No socket option was tried: a connection that stays idle after a reply has nothing for them to ride on. |
| A client's system calls | At 75 updates/s, per update: 2.0 `sendto`, 2.0 `epoll_wait`, 1.3 `recvfrom`, 3.1 `timerfd_settime`. Arming the timer only before a sleep leaves 1.8 of the last. | Kept. The CPU time is within the noise (219-283 against 241-296 µs). |
| A client's allocations | `malloc` and `free` have 12% of a client's samples. Two thirds of its time is in user code, and no function has over 6%. | Not changed. |
| Fewer syncs | Behind a proxy, a 60 s run at depth 16 made 0.08 syncs per commit record. | Pacing is unchanged. |
| Several replicas per process | Bounded by 25 nodes in place of 200, at 40,000 updates/s from 400 clients: server CPU 143 against 236 µs, p50 2.1 against 15.9 ms. | Not built: it saves a fifth of the total, and only where nodes share a machine. |

A client that wakes for one update costs 115 to 150 µs with or without a proxy, which alone exceeds the budget of 106 µs. With 16 in flight it costs 35 µs per update.

## Other measurements

| Arguments | Result |
|---|---|
| `--clients 4000 --rate 80000` | Sustained; p50 20 ms, p99 74 ms |
| `--clients 4000 --replicas 3` | 43,000 to 52,000 in each of 8 seconds, no errors; the final verification hit the run's time limit |
| `--clients 4000 --duration 60s` | No result: it hit the run's limit of 110 s |
| `--nodes 200 --clients 40 --rate 6000` | 451 us of server CPU per update, 168 us of client CPU; p50 0.9 ms |
| `--nodes 1000 --clients 200 --rate 30000` | 449 us and 224 us; p50 81 ms |
| `--idle-seconds 3`, at 200 and 1,000 nodes | Mean per replica 0.23% and 0.03% of a core; manager 0.8% and 4.2% |

The two equal loads are not equally batched: 1,000 nodes made 0.8 syncs per commit record against 1.5, probably because they saturate the one disk. The
idle time follows the load directly, and at 200 nodes probably includes the collection of outcomes.

| Nodes, with `--clients 320 --depth 4 --duration 2s` | 1 | 4 | 16 | 64 | 200 |
|---|---|---|---|---|---|
| Thousands of updates/s, median of three | 113 | 95 | 178 | 129 | 66 |
| Range | 90-119 | 81-113 | 148-179 | 86-131 | 66-68 |
| Server CPU per update, us | 9 | 41 | 61 | 95 | 206 |

All nodes share the CPUs and the disk, so more nodes mean smaller batches, not more capacity.
