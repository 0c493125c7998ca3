# Overload

## Problem

At four times its peak rate, the skewed file-system workload kept 0.33 to 0.63 of its throughput with three replicas, and
failed over without a fault. Updates over 16 or 32 nodes kept a sixth. The target is 0.8.

The figures below are single runs of 6 s on 10 cores of a 32-core AMD EPYC virtual machine whose other cores and disk were busy.
Equal runs differed by up to a third, so the counters say more than the rates. [docs/guarantees.md](../docs/guarantees.md#evidence)
has the result on an idle machine.

## A hot directory

Sixteen nodes with node 0 alone on a core, and `bench fs --clients 300 --depth 64 --zipf 1.2 --timeout 3s`.

The first guess was that immediate retries fed the convoy. But updates took only 1.07 attempts. The second guess was that
reads of the directory drained the pipeline one at a time. That is true, and fixing it alone changed nothing. A temporary count of
who waits for whom, by kind of request and length of access, found the causes:

| Waits on node 0 | Waiter | Blocker | Cause |
|---|---|---|---|
| 30,300 | An update that compares the directory's identity | A turn request | A turn covered all compares on its node, as writes. One retry of a slot guess thus excluded the whole directory. |
| 29,600 | An update that adds to the directory's size or raises its time | A reservation | A retry that waited for an old point reserved all its items for 10 ms, not only its compares. |
| 15,100 | An update that claims a bit | A read of the bitmap | After a wrong guess, a client read 1 KiB to find four words. |

| Step, each on top of the previous | Updates/s | Slowest second | Timeouts | Lock waits | Forced aborts | Revocations |
|---|---|---|---|---|---|---|
| Queued reads run together; a durable read inherits any point | 43,000 | 8,000 | 10,583 | 174,000 | 34,700 | 16,800 |
| The three causes above removed | 67,000 | 31,000 | 4,569 | 55,000 | 21,100 | 11,400 |
| Backlog of single-participant requests | 93,000 | 85,000 | 71 | 48,000 | 98 | 13 |

The first step by itself, with 1,000 clients at depth 16: 170,000 lock waits before and 205,000 after, at 31,000 and 39,000 updates/s. It stays because it bounds what a stream
of reads can cost. The three causes were removed together, so their separate gains are known only as the counts above.

## Where the queue is

After the second step the hot node's queue, half a second long, was still in its sockets. Decisions waited in it, so a lock was held for a
second, a bitmap had hundreds of holders, and the lock table and `UnpersistedWrites` took 40% of the time. Watermarks and probes waited in it
too, so points looked old and the node looked dead. Every mechanism against failures then added load.

| Option | Result |
|---|---|
| A window per client and node, sized by the reply time | Not built. Reply times include lock waits and syncs, so requests that await a failed node would block unrelated ones. And 4,000 clients cannot go below one request each. |
| Refuse requests when the queue is old | Not built. A refusal costs the read and the write, which are most of a request, and the client comes back. |
| Read everything, and defer only the requests that hold no locks elsewhere | Chosen. The queue moves into memory, behind the work that frees locks. |

The backlog applies only while the node has open votes. Without them nothing gains from priority, and a deferred request costs a copy
and a table entry. Its batches form in the order of arrival: the start time, which orders lock queues, would let a client's wall clock starve it.

Four nodes with all servers on one core, `bench fs --clients 4 --files-per-client 4096`, in updates/s:

| Replicas | Load | Before | After |
|---|---|---|---|
| 1 | Closed loop, depth 64 | 43,800 | 39,900 |
| 1 | Closed loop, depth 1,024 | 40,500 | 49,400 |
| 1 | 200,000/s offered | 24,200 | 38,500 |
| 3 | Closed loop, depth 64 | 16,000 | 15,300 |
| 3 | Closed loop, depth 1,024 | 13,500 | 20,400 |
| 3 | 200,000/s offered | 13,600, with a failover | 17,600 |

An open loop seemed to stay a fifth below a closed one of the same depth. Six alternating runs showed no such difference.

## The backlog undid batching

Four saturated nodes ran a quarter slower than without a backlog. A server of 0.1.0 with the new client did not, and the new server synced two to three times as often.
While a queue waits in the sockets, one read returns several requests of a client, and their replies share a write. A backlog in arrival order reads and answers each
by itself, so overload no longer made the node more efficient.

Alternating runs of `measure_scale.py` beside other work, in thousands of updates/s. "Shallow" is `--nodes 4 --clients 320 --depth 4`, and "deep" is
`--nodes 16 --clients 300 --depth 64 --zipf 1.2 --timeout 3s`.

| Backlog | Shallow, four runs | Shallow, three more | Its p99, ms | Deep | Its timeouts |
|---|---|---|---|---|---|
| None (0.1.0) | 69-76 | 73-82 | 39-46 | | |
| In arrival order, 128 per pass (0.2.0) | 56-68 | | 75-91 | 71, 76 | 863, 1,142 |
| In batches sorted by client | 65-75 | 66-86 | 82-92 | 117, 101 | 381, 532 |
| And 512 per pass | | 76-83 | 35-40 | 105, 91 | 1,028, 464 |
| Or 2,048 per pass | | 73-84 | 34-40 | 77, 71 | 1,428, 984 |

A shallow queue is best without a backlog, and a deep one with short passes. So a backlog starts after 512 requests in one pass, and then runs 128 per pass.
Running both versions at once on 16 cores had shown no difference, because the clients' CPU time was then the limit.

With both changes, three alternating runs of the shallow load made 84,000 to 92,000 updates/s at a p99 of 28 to 33 ms, against 69,000 to 79,000 at 73 to 76 ms for 0.2.0.
The goodput check shows no difference. In four rounds side by side, `fs` kept 0.68 to 0.90 of its peak with one replica (0.2.0: 0.62 to 0.99), and 0.68 to 1.14 with three (0.80 to 1.07).

## One decision took 120 ms

A release ran every waiter that it unblocked, and the primary's heartbeats waited. It now runs 512, and the rest in later passes. Both variants at once on 16 cores, in four rounds of
`--nodes 16 --replicas 3 --clients 200 --depth 128 --zipf 1.6 --proxy 2`:

| | Thousands of updates/s | Needless failovers |
|---|---|---|
| All at once | 43, 36, 52, 51 | 0, 2, 0, 2 |
| 512 per pass | 40, 58, 57, 78 | None |

A limit in time would fit better, but the simulator's clock stands still within a pass, so it would never test one.

## Both changes exposed a convoy

The two sections above used models of at most 16 nodes. `measure_scale.py --clients 4000 --depth 16 --proxy` on an idle machine then showed timeouts, from the 15th to 30th second on.
Those logged were mostly for node 0, and lock waits per commit rose fourfold.

| Order | Backlog starts at | Unblocked waiters per pass | Also | Seconds | Thousands of updates/s | Timeouts |
|---|---|---|---|---|---|---|
| Arrival (0.2.0) | 128 | All | | 40, 60 | 403, 455 | 0, 1 |
| Sorted (c9c1c8d) | 512 | 512 | | 40; four of 60 | 413; 366-415 | 7; 10,000-21,000 |
| Sorted | 512 | 512 | Polls every 50 ms | 55 | 346 | 12,381 |
| Sorted | 128 | 512 | Polls every 50 ms | 55 | 377 | 3,946 |
| Sorted | 512 | All | | 50 | 375 | 5,756 |
| Arrival | 512 | 512 | | 55 | 415 | 3,271 |
| Arrival (94a1e30) | 128 | All | | 50 | 442 | 0 |

Each variant ran once, and commit 94a1e30 reverted all of them without knowing the mechanism. That was the wrong method: one dump of the waiters showed
[a convoy on full bitmaps](exhausted-bitmaps.md), which a deeper load also caused without these changes. They are back.

What c9c1c8d gained at that size, against the rows of 0.2.0 from another VM:

| Arguments | Thousands of updates/s | 0.2.0 | Timeouts |
|---|---|---|---|
| `--duration 60s --depth 24 --proxy` | 363-385 | 305-355 | 48,000-56,000 |
| `--duration 10s --rate 300000 --proxy` | 282 | 266 | 0 |
| `--duration 10s --depth 32` | 277 | 209 | 20 |
| `--duration 10s` | 134 | 122 | 0 |
| `--duration 10s --replicas 3 --depth 16 --proxy` | 161, 209, without a failover | 172, with 12 | 0 |

## Wide updates that conflict

`bench hot --scenario rollback --nodes-per-update 16 --clients 32` on 32 nodes. Two updates conflict with a probability of a few percent, so
hundreds in flight thrash, and no backlog helps, since all hold locks. Updates/s in the 3 s before the scenario's crash, and attempts per commit:

| Client | Depth 1 | Depth 8 | Depth 64 |
|---|---|---|---|
| Seven immediate retries | 1,940 | 790 (3.9) | 350 (17.6) |
| One, then backoff in units of the attempt's duration | 2,050 | 1,160 (2.3) | 880 (6.0) |
| And a window: halved by a repeated abort, plus 1 per window | 2,280 | 1,750 (1.6) | 1,620 (1.6) |
| Plus 0.2 per window | 2,320 | 1,840 (1.3) | 1,950 (1.3) |
| Minus 1 per repeated abort, plus 0.1 per commit | 2,470 | 1,390 (1.3) | 1,890 (1.3) |
| The same, plus 0.03 per commit | 1,360 | 1,250 (1.2) | 2,110 (1.3) |

The last two rows had a busier disk. Their rule is kept, with 0.05, although halving measured as well: it depends on the fraction of
attempts that abort, whereas halving would throttle a client with a thousand attempts in flight for one abort in ten thousand.
Counting first aborts too gave 1.1 attempts, but would put every isolated deadlock on the latency of its client's other updates.

## Refusals

On machines whose network was saturated, eight-node updates stayed collapsed: 1,170,000 refusals for 35,000 updates. Peers were silent for over 50 ms, nodes refused,
and each waiting update came back every 100 ms with eight prepares and seven aborts. The refusal backoff now keeps growing to 1 s, and a refusal that took 20 ms counts
against the window. That run was not repeated. A later cold start of 1,000 nodes under 250,000 updates/s had no error, but its p99 was still falling after 15 s.

## The check on an idle machine

`scripts/check-promises overload --workload fs`, as shares of the peak. The versions alternated on the idle machine.

| Machine | Version | 1 replica | 3 replicas |
|---|---|---|---|
| Shared with other work, 3 s per load | 0.1.0 | 0.85, 0.98, 0.52 | 0.47, 0.63, 0.33 |
| Lightly shared, 4 cores per run | This design | 0.86, 0.90, 0.86 | 0.85, 1.08, 0.7996 |
| Idle | 0.1.0 | 0.82, 0.90, 1.02 | 0.95, 0.77, 0.91 |
| Idle | This design | 0.91, 0.71, 0.95 | 1.00, 0.75, 0.87 |

**On an idle machine this check shows no gain.** Its 4,096 requests in flight do not make 0.1.0 collapse there, and its noise covers the target: in the
run with 0.71 and 0.75, the `kv` peaks beside it were a quarter below those of the run before. The gains above are for deeper queues, slower machines and wide updates. They rest on single runs and their counters.

With twelve servers on one core, one of eight further runs still had a needless failover.

## Is the open loop slower?

Three more checks of `fs` with one replica kept 0.63, 0.77 and 0.67 of their peak, which looked systematic. Three clusters at once then ran the check's three loads in rotated order, nine runs per load:

| Load | Thousands of updates/s: median, range |
|---|---|
| Closed loop, depth 64 | 38, 30 to 59 |
| Closed loop, depth 1,024 | 50, 35 to 65 |
| 200,000/s offered | 47, 42 to 75 |

The ratio of the medians is 0.92, and one load varies by a factor of up to two. The check divides one run by the better of two others, so noise lowers its result. It was left as it is.

Two costs do grow with the depth. Shares of the servers' samples at depth 1,024, in two alternating runs:

| Change, by itself | Before | After | Kept |
|---|---|---|---|
| A late outcome enters its sorted array by `insert`, not `std::rotate` | 4.2%, 3.9% | 1.9%, 1.7% | Yes |
| A 64-bit signature of each lock's mask, so that `find_holder` need not load the mask | 6.2%, 5.6% | 4.9%, 4.9% | No: too little for a second form of the conflict rule |
