# 200 nodes and 4,000 clients on one machine

## Problem

The target is 300,000 durable updates/s. Direct connections first peaked at about 115,000, and [a proxy](proxy.md) with 16 updates in flight per client at 249,000. [Longer passes](#longer-passes) closed the rest of the gap, for a closed loop.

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

## Longer passes

With a proxy and 16 updates in flight, a profile put 44% of the machine in the servers, 29% in the clients and 11% in the proxy. The run queues held 125 threads per CPU, for which
the pacer's formula asks for 47 ms, but its limit was 10 ms. So each of the 3,200 links carried about one message per segment. Single runs of 10 s:

| Limit in servers, in the proxy | Proxy threads | In flight | Updates/s | p99 | Server, client, proxy CPU, µs | Segments | Failed |
|---|---|---|---|---|---|---|---|
| 10, 10 ms | 16 | 16 | 223,000 | 1.3 s | 61, 47, 17 | 2.0 | 0 |
| 25, 10 ms | 16 | 16 | 232,000 | 0.9 s | 40, 48, 11 | 1.0 | 0 |
| 25, 25 ms | 16 | 16 | 300,000 | 0.8 s | 35, 41, 11 | 1.0 | 0 |
| 25, 25 ms | 10 | 16 | 324,000 | 0.7 s | 30, 41, 8 | 0.6 | 1 |
| 25, 25 ms | 8 | 16 | 314,000 | 0.7 s | 30, 40, 8 | 0.6 | 0 |
| 10, 10 ms | 16 | 32 | 269,000 | 2.8 s | 55, 36, 13 | 1.8 | 235 |
| 25, 25 ms | 16 | 32 | 398,000 | 2.2 s | 32, 31, 7 | 0.9 | 2,638 |
| 25 ms, no proxy | | 32 | 209,000 | 2.5 s | 72, 68 | 6.3 | 1 |
| 25 ms, no proxy | | 1 | 122,000 | 0.12 s | 81, 137 | 5.8 | 0 |
| 25, 25 ms, `--rate 300000` | 16 | Up to 64 | 266,000 | 7.8 s | 33, 50, 13 | 1.1 | 0 |
| The same | 8 | Up to 64 | 234,000 | 7.5 s | 33, 63, 8 | 0.6 | 0 |

The limit is now 25 ms. Pacing only the servers saves their time but leaves it idle. Fewer proxy threads help a closed loop and hurt an open one, so their number is unchanged.
An open loop stays behind: its clients also wake for their arrivals, and a fifth of the CPU time is idle beside long run queues.

**With three replicas, 25 ms caused 27 needless failovers** in one run (171,000 updates/s at 32 in flight). A replicated node therefore keeps a fifth of its heartbeat interval, 10 ms by default.

The failed updates had been put down to overload. They were a defect of the file-system library; see [filesystem-free-space.md](filesystem-free-space.md#a-nearly-full-node).
The 25 ms rows with 8 threads, without a proxy and with `--rate` have its fix.

The finished version against commit b79cd85, in three alternating runs of 60 s with 24 in flight: 320,000 (305,000-355,000) against 253,000 (214,000-286,000) updates/s. Both timed out 40,000 to 100,000 updates,
and the new one fell to 210,000-250,000/s around the 25th second. A closed loop puts its surplus on the hottest node, whose lock table then took half of its time ([hot-ranges.md](hot-ranges.md#thousands-of-waiters)).
With 16 in flight, on another VM, the new version made 346,000, 399,000 and 403,000/s with 99, 0 and 0 timeouts. Three replicas made 172,000/s, and still had 12 needless failovers at 10 ms.

**A wrong measurement.** Two equal runs reported 19 and 49 µs of server CPU per update. The benchmark's parent had the CPU share of one client among thousands, and took its first sample
seconds late. It now raises its priority. The earlier CPU figures of saturated runs in this entry may be too low; their rates and latencies come from the clients and are not affected.

## Cold caches

A process that has just woken pays about 200 ns per cache miss on these machines. A random read in 512 MiB took 940 ns in small pages and 310 ns in huge ones.
At the customer's mix a client spends about 100 of its 135 µs per operation in user code, and a fifth of that in `malloc` and `free`.

Consecutive runs of a shared machine differ by 25%, which hid every effect below. The variants therefore ran **at the same time**, on the same 16 cores and at the same fixed rate, which
repeats to about 3%: 30 nodes and 150 clients at 5,000 updates/s, or 8 nodes and 100 clients at 3,000 with 4 reads each. One to three rounds.

| Change | Server CPU | Client CPU | Kept |
|---|---|---|---|
| Hash tables and sorted arrays in place of three B-trees, and an outcome's results in one allocation | -2% | | Yes |
| The program's code in huge pages (a 2 MiB alignment and `MADV_COLLAPSE`) | 0 to -6% | 0 to -12% | No: the gain did not repeat with reads, and a library cannot do it for its application |
| Then the heap in huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.top_pad=4194304`) | -6% | -5% | No: one round, and a fault can wait for compaction. The variable needs no code. |
| Or mimalloc | 0 to -2% | -5 to +1% | No: the bounds on resident memory rest on glibc's trimming |
| `-O2` in place of `-O3` | -2 to +2% | -2 to 0% | No |
| Then link-time optimisation, `-fno-plt` and a static libstdc++ | -2 to +1% | 0 to -6% | No: every link is slow |
| A pool for coroutine frames, which are 17 of an operation's 27 allocations | | -2, -1, +5% | No |
| A first chunk of 1 KiB per send queue, so that streams share pages. This row and the next: 64 nodes and 1,000 saturated clients behind a proxy | -4 to +4% | -5 to +3% | No |
| Profile-guided and link-time optimisation, trained on 4 nodes | 0 to -8% | -3 to -12% | No: it takes two builds and a running cluster |

The misses that the profile charges to `malloc` move to the first use of the block. Only less code and data per operation would remove them.

## Four saturated nodes were slower than in 0.1.0

`measure_scale.py --nodes 4 --clients 320 --depth 4` made 59,000 to 65,000 updates/s in 0.2.0, and 72,000 to 84,000 in 0.1.0. The cause is the order of the backlog;
see [overload.md](overload.md#the-backlog-undid-batching).

## Latency against load, on 0.1.0

```sh
minitx bench fs --clients 64 --rate R --duration 6s     # 16 nodes of 256 MiB
```

The 16 or 48 servers and the 64 clients share one 8-core VM, so latency rises well below the closed-loop rate.

| Replicas | Offered updates/s | Achieved | p50, ms | p99, ms |
|---|---|---|---|---|
| 1 | 5,000 | 4,970 (4,940-5,040) | 0.8 (0.6-0.8) | 2.8 (1.5-5.7) |
| 1 | 10,000 | 9,980 (9,940-10,000) | 0.8 (0.7-1.0) | 2.4 (2.0-5.4) |
| 1 | 20,000 | 20,000 (19,900-20,100) | 2.1 (1.1-3.2) | 10.6 (5.2-20.2) |
| 1 | 30,000 | 30,000 (29,900-30,100) | 8.0 (3.3-20.7) | 64 (25-158) |
| 1 | 40,000 | 39,900 (39,700-40,000) | 18.0 (10.1-31.7) | 129 (86-170) |
| 1 | 60,000 | 60,100 (59,400-60,400) | 43 (22-102) | 216 (137-483) |
| 1 | 80,000 | 79,100 (73,700-80,700) | 94 (44-401) | 510 (287-2,030) |
| 1 | Closed loop, `--depth 64` | 96,600 (76,400-125,000) | 33 (22-46) | 150 (130-176) |
| 3 | 2,000 | 1,990 (1,990-2,010) | 1.2 (1.1-1.5) | 3.2 (3.2-6.0) |
| 3 | 5,000 | 5,010 (4,980-5,030) | 2.0 (1.7-2.3) | 7.7 (6.0-12.2) |
| 3 | 10,000 | 10,000 (10,000-10,100) | 5.4 (3.7-14.7) | 38 (22-106) |
| 3 | 15,000 | 15,000 (15,000-15,100) | 17.7 (10.8-31.2) | 154 (76-283) |
| 3 | 20,000 | 20,100 (19,900-20,300) | 29 (16-54) | 270 (145-324) |
| 3 | 30,000 | 30,400 (30,300-30,500) | 61 (33-104) | 393 (141-557) |
| 3 | 45,000 | 43,900 (41,700-45,100) | 233 (52-672) | 1,080 (236-2,460) |
| 3 | Closed loop, `--depth 64` | 49,500 (46,800-69,200) | 64 (43-69) | 311 (266-324) |
