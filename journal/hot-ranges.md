# Hot ranges

[reservations.md](reservations.md) has replaced the mechanism that this entry calls turns.

## Problem

Thousands of sessions update one bitmap or one word. With compare and retry, every commit fails all the
others, and they all come back at once.

All figures are from `minitx bench hot` on four nodes with durable acknowledgments: three runs of 2 s (5 s at
4,000 sessions), as lowest to highest. The 32-core VM was saturated by builds and other tests (load average 40 to 330), and equal
runs differed by up to 3 times. Attempts and fairness are reliable; a throughput ratio under 2 is not.

## One word, plain compare and write

`--scenario compare`. 4,000 sessions are 1,000 processes with 4 each. "Three nodes" adds
`--nodes-per-update 3 --conflict-everywhere`. The backoff baseline (`--retry backoff`) sleeps for a random time
that doubles from 100 us to 1 s, and then reads again. It still waits in the lock queue, where Sinfonia would abort, so it is the stronger baseline.

| Nodes | Sessions | Backoff, 1 replica: commits/s | attempts | Turns, 1 replica: commits/s | attempts | Turns, 3 replicas: commits/s | attempts |
|---|---|---|---|---|---|---|---|
| 1 | 8 | 583-1,779 | 1.1-2.1 | 3,049-8,244 | 2.00 | 3,360-3,966 | 2.00 |
| 1 | 64 | 966-1,974 | 1.4-2.8 | 6,292-6,584 | 2.00 | 2,806-4,364 | 2.00 |
| 1 | 512 | 638-1,447 | 2.0-7.1 | 3,942-6,170 | 2.00 | 2,150-3,526 | 2.00-2.01 |
| 1 | 4,000 | 134-529 | 4.9-13.4 | 6,429-8,506 | 2.00 | 3,973-4,793 | 2.00-2.01 |
| 3 | 8 | 722-1,252 | 1.2-1.8 | 1,221-1,776 | 2.00-2.01 | 688-852 | 2.01-2.03 |
| 3 | 64 | 110-652 | 2.7-4.1 | 964-1,277 | 2.01-2.03 | 419-1,429 | 2.00-2.10 |
| 3 | 512 | 199-306 | 5.2-5.7 | 888-1,628 | 2.01-2.06 | 574-1,236 | 2.00-2.05 |
| 3 | 4,000 | 9-26 | 8.7-10.5 | 1,285-2,622 | 2.00-2.04 | 799-1,472 | 2.00-2.02 |

Retrying at once without turns (`--retry unqueued`) took 16 to 44 attempts per commit with 64 sessions, and made 51 to 65
commits/s with 512. With backoff, some session committed nothing in 23 of 24 runs, while the luckiest made up to 3,015 commits. With
turns on one node and 512 sessions, the counts per session differed by at most 2.

In one run with 4,000 sessions and three replicas, a pass through the queue took 5 s, and 3 updates that lost their turn exceeded the 10 s timeout.

### 80% of the best rate at every session count

The worst of four rates was 78 to 87% of the best. Two things cause that, and the length of the queue is not one of them.

- **Noise.** On 20 VMs, four runs at *different* session counts gave worst / best medians of 71 to 84% per configuration. Four runs at the *same* count gave 58 to 85%.
- **The number of processes.** 64 processes with one session each are the slowest shape in five of six configurations. A commit is one serial chain of two wake-ups, and a
  process that last ran 10 ms ago has cold caches: in a profile, user time per commit is 3.8 times that of 8 processes, for the same messages.

One node in tmpfs on four cores of a busy 32-core VM; medians of four interleaved runs of 1 s:

| Commits/s at | 8 sessions | 64 | 512 | 4,000 | Worst / best |
|---|---|---|---|---|---|
| 8, 64, 64 and 200 processes | 10,200 | 6,490 | 8,770 | 9,370 | 64% |
| Its client CPU per commit, µs | 74 | 122 | 68 | 66 | |
| Always 8 processes | 10,200 | 9,210 | 8,490 | 9,940 | 84% |
| As the first row, with idle-priority busy loops so that no core halts | 7,930 | 6,760 | 7,920 | 7,310 | 85% |

The last row stands in for a node that polls while a turn is out. It evens the rates by lowering the best ones, so polling was not built. Nothing was changed.

### What the first version got wrong

It gave a session its turn on the second failure, and a multi-node retry waited for that turn like any request.
On one node that worked, at exactly 3.00 attempts. With other participants it did not:

- A waiting retry held its votes on the other nodes. If those conflicted as well, the session that had the turn
  deadlocked with the queue behind it, and was the one to be aborted. 512 sessions made 1 to 4 commits/s.
- Even without such conflicts, 4,000 sessions fell to 400 commits/s. The likely cause, not isolated, is that their open votes were all polled.

Five changes fixed it. Each was switched off alone (three nodes, one replica, alternating runs):

| Variant | 64 sessions, `add` elsewhere: commits/s | attempts | 512 sessions, conflicts everywhere: commits/s | attempts |
|---|---|---|---|---|
| First version | 730-797 | 3.21-3.39 | 1-2 | |
| All five | 1,040-1,492 | 2.01-2.03 | 966-1,096 | 2.07-2.15 |
| Without turn requests, which send only the hot node's compares until the session has the turn | 1,035-1,412 | 2.00-2.03 | 537-679 | 3.19-3.21 |
| Without keeping the queue position for the attempt that has the turn | 942-1,690 | 2.00-2.03 | 2-870 | 2.02-3.50 |
| Without asking for the next turn right after a commit that needed one | 940-1,089 | 3.02-3.09 | 568-998 | 3.33-3.76 |
| Without keeping the turn while it waits for an old dependency | 702-1,325 | 2.05-2.17 | 579-1,079 | 2.40-2.59 |
| Without voting before the sync in a turn | 1,140-1,464 | 2.00-2.01 | 875-1,312 | 2.01-2.05 |

The guess was that turn requests would do most of the work. Keeping the queue position matters more, because deadlocks are broken against the younger
side. The last change shows no gain on loopback. It stays because it removes a round trip (`Blocking`, `Hurry`) from each turn.

The first attempt at turn requests still took 3.7 to 6.5 attempts. A session that lost its turn fell back to an ordinary retry, which queued with its other locks
held and made more sessions lose theirs. Now a node never lets such a retry queue: it fails it with a hint.

A turn request costs a round trip, so the client sends one only after that hint. An isolated conflict is retried directly.

## One bitmap

`--scenario allocate`: three-node minitransactions on a 2 MiB bitmap. Every run had 1.00 attempts per commit, and no bit was given twice.

| Load | 1 replica: commits/s | 3 replicas |
|---|---|---|
| 1,000 processes | 13,770-25,884 | 15,074-23,877 |
| 98% full | 18,332-32,436 | 16,892-32,732 |
| 98% full, with frees | 17,387-25,535 | 18,742-28,024 |
| 1,024 sessions in 64 processes | 63,388-78,302 | 29,612-64,054 |

The same bitmap with compare and write would be the three-node rows above, at about 1,500 commits/s.

### 1,000 processes

With one request per process and direct connections, the target of 50,000/s is missed, on 32 cores as on 8. The hot node's thread is saturated at 35 µs per update: 41% in `send`,
half of which wakes the client; 18% in `recv`; 35% in user space, where no function has over 2.3%. A decision travels with the client's next prepare, so an update already costs
one read and one write. The floor probe, which only echoes after a sync, reaches 30,400, 39,700 and 31,500/s with 1,000 processes on the same three VMs, so no change to the node could reach the target.

| Attempt, on 8-core VMs with one replica | Runs | Commits/s |
|---|---|---|
| None | 3 | 24,000-27,300 |
| `--ack early`, which adds watches | 3 | 17,200-24,100 |
| CUBIC instead of this kernel's default, BBR | 3 | 28,900-29,000 |
| Clients under `SCHED_BATCH` | 3 | 24,900-31,200 |
| A core reserved for the hot node | 3 | 24,900-30,600 |
| None, on six other VMs | 6 | 26,800-32,200 |
| The [proxy](../docs/proxy.md), 1 thread | 6 | 23,100-26,700 |
| 4 threads, assigned by server | 6 | 24,400-29,000 |
| 2 threads, assigned by client | 6 | 31,500-39,300 |
| 4 threads, assigned by client | 6 | 34,700-45,400 |

Assigning threads by server only moves the 1,000 wake-ups from the hot node to one thread. Assigning them by client spreads them, and lets a client send its three prepares in one write. The servers
then use 1.6 cores instead of 2.9, and the clients' own CPU time is the largest part. On an idle 32-core VM, assignment by server gave 43,500/s (one run), and 8 threads, assigned by client, give
61,800 to 73,200/s, which meets the target.

## Thousands of waiters

With 200 nodes and 96,000 updates in flight on one machine, the hottest node had 2,000 open votes and 20,000 queued requests, and made 19,000 commits/s on a full core. The lock table took
47% of its time. The figures below are shares of that node's profile in smaller models beside other work; the rates of equal runs differed by up to a third.

`measure_scale.py --nodes 25 --clients 400 --depth 96 --proxy 4 --zipf 1.0`:

| Change, by itself | Function | Before, % | After, % | Kept |
|---|---|---|---|---|
| Search a bitmap in windows that grow from one word | `mark_awaited_bits` | 11.6, 13.1 | 14.8, 3.8 | No (commit da1c907) |
| Equal unmasked writes form one group of waiters, as reads already did | `mark_awaited_bits` | 11.6, 13.1 | 1.5, 1.2 | Yes |
| A vote that has blocked no request is polled up to 1 s apart, not 50 ms | `find_root_holder` | 10.4, 6.8, 9.7 | 1.5, 6.3, 0.9 | Yes |

The first guess was that the waiters of other words made the search slow, and one profile seemed to confirm it. Run at the same time as the old code, the windows were 6 to 9% *slower* in four of four rounds.
The waiters were allocate items that had found the bitmap full. Each awaits the whole bitmap, so every window met all of them.

Each poll walks the queue to its holder, and the other nodes' sweeps polled for every queued request. Caching the holder was not built, since fewer polls save their messages too.

`--nodes 16 --clients 200 --depth 128 --zipf 1.6 --proxy 2`, in three alternating runs:

| Index of the waiters | `find_older_waiter`, % | Insertion and removal, % | The node's commits by the fifth second, thousands |
|---|---|---|---|
| One B-tree, with three keys per tree node | 12.7, 18.0, 9.4 | 12.2, 17.9, 8.0 | 194, 169, 153 |
| A hash table of buckets, with a B-tree each (kept) | 9.0, 5.9, 7.0 | 11.3, 10.0, 11.4 | 208, 198, 201 |

The lock table still takes a third of such a node's time, now spread over six functions.

What these changes cost elsewhere, against 0.2.0 at the same time on 16 cores, in three rounds: `compare` with 4,000 sessions ran at 0.96 to 1.00 of the rate, and at 0.93 to 1.00 on three nodes.
`allocate`, `all-nodes` and `deadlock` stayed within 4%, and `long-range` gained 6 to 12%.

## Large minitransactions and deadlocks

| Scenario, 32 clients (4 for deadlocks) | 1 replica | 3 replicas |
|---|---|---|
| `all-nodes`: median latency of the large one, and of the small ones | 3.0-9.6 ms, 3.0-9.0 ms | 3.5-10.1 ms, 3.7-9.7 ms |
| `long-range`: latency of reading and writing 2 MiB on two nodes, median and maximum | 50-77 ms, 168 ms | 84-129 ms, 185 ms |
| `deadlock` on three nodes: attempts, and maximum latency | 1.01-1.02, 19 ms | 1.00-1.01, 22 ms |

Deadlocks are rare, because all nodes order their queues by the same start time. They need two attempts that both find a free lock.
