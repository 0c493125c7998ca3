# The CPU cost of a commit

## Problem

On a busy machine `bench kv` missed three per-core targets ([peer-benchmarks.md](peer-benchmarks.md)). The times below are from an otherwise idle
32-core AMD EPYC virtual machine, with one node and 64 client processes on loopback.

## Roofline

One profile and one set of counters for each column, per update.

| | Depth 1 | Depth 16 | Depth 1, three replicas |
|---|---|---|---|
| Server CPU, µs | 23 | 2.5 | 39 |
| In the kernel | 88% | 60% | 85% |
| In `_raw_spin_unlock_irqrestore`, nearly all to wake the receiver | 41% | 26% | 31% |
| Reads and writes of client sockets, at best | 2 | 1/8 | 2 |
| Updates per sync | 30 | 436 | 28 |

A request has about 720 bytes and its log record about 350. A primary runs 6,400 user instructions per update at depth 16, and no function has more than 7% of them.

The kernel costs 20 µs per request at depth 1, and 24 µs per 16 requests at depth 16. So requests and replies do not fragment, and the syncs are already large. Half of
that cost is the wake-up of a sleeping client, which every server pays on loopback. The floor is therefore the probe that only reads, syncs and replies.

## Attempts

| Change, by itself | Result | Kept |
|---|---|---|
| `[[gnu::flatten]]` on encoding and decoding | 6,351 to 5,942 instructions | Yes |
| `[[gnu::cold]]` on `make_error` and `fail_check` | 5,959 instructions: no gain | No |
| Link-time optimisation, after the previous two | 5,902 instructions: 1%, and every link is slow | No |
| Prefetching each item's lines right after decoding | Aimed at `memcmp`, 4.6% of the time. Timed only with the flattening, below | Yes |

| Updates per server CPU-second, depth 16 | Before | Flattened and prefetching |
|---|---|---|
| 256 keys per client, six runs | 423,000 (390,000-461,000) | 456,000 (429,000-478,000) |
| 8,192 keys per client, three runs | 411,000 (402,000-431,000) | 429,000 (401,000-460,000) |

The ranges overlap, so no gain in time is established.

Not tried, because the profile bounds the gain: smaller encodings (copying from the socket is 2%, encoding the record 2%), `UnpersistedWrites` (about 1%), allocations (`malloc` is
under 1%), and prefetching across a batch. A client costs 5 to 7 µs per update at depth 16, including the benchmark's own checks; 40% of that is in the kernel and no function of ours exceeds 3%.

## Against the peers

`benchmarks/compare_kv.py --duration 2` at commit 916c8fc. Updates per server CPU-second: medians and ranges of three alternating rounds.

| Peer | Depth | Peer | minitx | Ratio | Target |
|---|---|---|---|---|---|
| Valkey | 1 | 26,315 (25,317-27,626) | 49,330 (45,927-49,925) | 1.81 (1.81-1.87) | 2: missed |
| Echo | 1 | 54,179 (47,125-58,918) | the same | 0.91 (0.85-0.97) | or 0.9: met by the median only |
| Echo with a sync | 1 | 56,223 (48,866-57,015) | the same | 0.88 (0.82-1.01) | |
| Valkey | 16 | 78,372 (73,498-81,640) | 433,966 (413,326-443,940) | 5.54 (5.44-5.62) | 5: met |
| Echo | 16 | 649,915 (622,599-761,948) | the same | 0.68 (0.54-0.70) | |
| Echo with a sync | 16 | 652,191 (613,608-662,304) | the same | 0.67 (0.63-0.71) | |
| ZooKeeper, 3 members | 1 | 2,290 (2,157-2,711) | 27,691 (26,488-28,954) | 12.7 (9.8-12.8) | 20: missed |
| etcd, 3 members | 1 | 664 (443-690) | the same | 43.6 (40.1-59.9) | |
| Probe, 3 replicas | 1 | 31,351 (23,887-32,269) | the same | 0.90 (0.88-1.11) | |
| ZooKeeper, 3 members | 16 | 4,907 (3,897-5,265) | 195,156 (189,725-217,305) | 41.3 (39.8-48.7) | 20: met |

The better ratios come from the idle machine, not from the changes above. ZooKeeper was still warming up, and the host withheld CPU time in the three-member runs, so its ratios flatter minitx.
At depth 1 even the three-replica probe reaches only 14 times ZooKeeper.

## Valkey again, for 0.2.0

The ratio of 5.5 did not repeat. On another VM of the same kind Valkey reached 101,000 to 110,000 at depth 16, where it had made 78,000. Three alternating runs of both versions:

| Version | Depth 16 | Ratio to Valkey | Depth 1 | Ratio to Valkey | Ratio to echo |
|---|---|---|---|---|---|
| 0.1.0 | 461,000 (413,000-494,000) | 4.2 (3.8-4.5) | 54,000 (47,000-54,000) | 1.6 (1.5-1.7) | 0.92 (0.82-0.96) |
| 0.2.0 | 422,000 (368,000-435,000) | 4.1 (3.4-4.2) | 51,000 (48,000-57,000) | 1.4 (1.4-1.8) | 0.86 (0.83-0.98) |

Five more alternating runs of 4 s at depth 16 gave 381,000 (360,000-485,000) for 0.1.0 and 400,000 (346,000-430,000) for 0.2.0, so no regression is established. No new attempt was made at this target.

## Cache misses

Consecutive runs differ by more than any of these changes, so the variants ran at the same time on the same 16 cores, in 8 to 14 rounds of 2 s at depth 16. Each row includes the earlier kept ones.

| Change | Evidence | Server CPU per update | Kept |
|---|---|---|---|
| A plain durable commit holds no `Reply` during its sync; outcomes in less memory | Creating and releasing replies had 6.6% of the samples | 0.96-0.97 | Yes |
| Prefetch the log's frame buffer for reading | The functions that follow the record's stores stall | 0.96 | No |
| Chain unpersisted writes only when a read searches them; append outcomes without `insert` | 90% of `add_run` was the load of a chain's head | 0.94 | Yes |
| Prefetch the frame buffer **for writing** | Without `-mprfchw`, g++ had compiled the first attempt to a read prefetch | 0.89-0.91 | Yes |
| Link-time optimisation and a static libstdc++, measured by itself | | 0.99 | No |

At depth 1 the same method shows no change (0.99 to 1.05). What remains at depth 16 is flat: 6,250 instructions, of which no function has over 7%. The kernel has 65% of the time,
and waking the clients' idle CPUs alone 29%. Prefetching the next request's lines would need a second decoding, which costs half of the 3% that it could save.

Three alternating runs of both commits on an idle VM did **not** show that gain. They measured the first seconds of a new cluster:

| Commit | Depth 16 | Ratio to Valkey | Depth 1 | Ratio to echo |
|---|---|---|---|---|
| b79cd85 | 487,000 (416,000-494,000) | 4.4-4.5 | 55,000 (48,000-55,000) | 0.79-0.90 |
| 21af8a7 | 399,000 (341,000-504,000) | 3.4-4.8 | 48,000 (43,000-49,000) | 0.72-0.76 |

The later commit also paces the prewriting of segments, which raises the worker threads from 2.3 to 4.9% of the samples while a log grows. That explains only part of the difference, and side by side the later commit
still took 0.90 of the time at depth 16. Five rounds on a grown log, on a third VM and without the old commit, gave the figures in `docs/performance.md`: 4.8 times Valkey. The gain is thus established side by side only.
