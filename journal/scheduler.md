# One scheduler per primary

## Problem

Release 0.2.1 met overload with separate rules: a backlog that applied only while votes were open, a timer for unblocked
waiters, split passes and a second epoll instance. The simulator charged no CPU time, so no seed met them, and none counted bytes.
One legal request deposed a healthy primary, and a pipeline of large writes delayed other clients by seconds.

All real runs below shared a 32-core virtual machine with builds, at a load average of 40 to 180, with the logs in tmpfs.
Equal runs differed by a factor of up to three. The policy was therefore chosen in simulated time.

## CPU time in the simulator

A simulated process pays per message, per KiB and per request. Its clock advances within a pass, and its messages leave when
the pass ends. A cost per message alone would not do: a durable reply leaves long after its request ran, so the budget would not see the cost.

`OverloadTest` uses 100 us per request and 5 us per message. An operation is a read and then an update under one timeout, and the
peak is 4,300 per second. Each row removes one rule:

| Variant | Goodput at 2, 4 and 10 times the peak, timeout 100 ms | Worst small update of another client, 1,024 in flight |
|---|---|---|
| No budget: every request runs on arrival | 0, 0, 0 | 113 ms |
| Fair between clients, arrival order, refusal after the deadline | 22, 0, 0 | 5 ms |
| The same in deadline order | 6, 0, 0 | 5 ms |
| Arrival order, refusal in the last quarter of the timeout | 1,466, 1,316, 896 | 5 ms |
| **Deadline order, refusal in the last quarter** | **4,116, 3,712, 2,510** | **5 ms** |

Dropping only expired requests is useless: every request that runs is then about to expire. In arrival order the second step of an
operation has less time than the queue is long, so the first step was wasted.

With at most 1,024 operations in flight, goodput at 4 and 10 times the peak is 100%. Without such a limit it is 86% and 58%, because the node pays for
each refusal. Only shedding at the client would remove that cost, and it is not built. A refusal on arrival was rejected without a run: it lets a
client with a fixed depth send its next request sooner.

`bench fs --clients 4 --depth 1024` on four nodes, one run of 3 s each, kept 1.01 and 1.29 of its peak at 4 and 10 times the peak with one replica,
and 1.08 and 1.69 with three, without a failover. Ratios above 1 are noise. One node with three replicas committed 129,000 small updates
per second; the budget's clock reads were 1.9% of its primary's samples.

## Heavy clients

`heavy_client CLUSTER WORKLOAD 2 1` on three replicas, in three alternating runs. Another client adds to a word every 5 ms.

| Workload | Version | Heavy requests/s | Without the other client | Small update: p50, ms | p99, ms | Failovers |
|---|---|---|---|---|---|---|
| 32 MiB masked write | 0.2.1 | 0 | | 1,900-2,900 | 2,900-3,900 | 2, 2, 2 |
| | Now | 1.5-2.5 | | 1-3 | 200-300 | 0 |
| 65,535 scattered writes | 0.2.1 | 7-7.5 | | 91-97 | 350-370 | 0 |
| | Now | 9.5-11.5 | 8.5-10.5 | 8-11 | 42-101 | 0 |
| 512 writes of 1 MiB | 0.2.1 | 117, 244, 358 | | 7-28 | 39-92 | 0 |
| | Now | 101, 141, 210 | 188, 204, 256 | 8-17 | 23-68 | 0 |
| 48 reads of 16 MiB | 0.2.1 | 0-5.5 | | 300-470 | 690-1,900 | 2, 4, 4 |
| | Now | 18-21 | 16-22 | 23-30 | 77-88 | 0 |

In the quietest single runs the four p99 were 129, 21, 10 and 32 ms, and the pipeline made 447 writes/s. **The target of 20 ms is not met**, and
the pipeline keeps only 54% to 82% of its rate beside small updates. With a second participant, a masked write delayed others by 1.3 s (0.2.1: 1.6 s and two failovers),
scattered writes by 71 ms (580), and 65,536 allocated bits by 104 ms (315).

What each change did:

- `UnpersistedWrites` kept 40 bytes for each run of equal mask bytes: 1.3 GB for a random mask of 32 MiB. It now ignores a request's masks after 16 KiB.
  That took the longest wait from 2.6 s to 0.41 s. A vectorized mask loop and huge pages for large buffers and writes, together, gave 0.14 to 0.32 s.
- Nearly all the time of a scattered update was page faults. They need no lock, so `PagePopulator` takes them in slices before the update runs. The
  alternative, applying slices under locks, would expose half an update to checkpoints. A follower's state lags behind its log meanwhile (`BatchApplier`).
- Behind a proxy, the pipeline first made 90 writes/s, and small updates waited 5 s among the large ones for space in the log. Large updates now have their own
  queue, with 4 MiB in the log at a time, and their connection stops reading large messages while one is queued.
- Queueing a large query was a mistake: the copy costs as much as the run, and 48 compares of 16 MiB exhausted the request memory.
- Releasing many locks of one bucket was quadratic, and 88% of the time of a large allocation.
- A multi-node update of 32 MiB still copies its data many times in two steps, and deposed its primary after all of the above. The primary now
  tells its followers about a message above 4 MiB while it arrives, and they allow 20 ms more per MiB for 5 s. A primary that really falls silent in that time is replaced later, by up to 1.2 s.

## Staged writes

One log record of 32 MiB delayed every later record by its copies, its transfer and its sync. Only the last option below was built.

| Option | Objection |
|---|---|
| Apply slices to the image under locks | A crash or a checkpoint sees half an update, so every slice needs undo data. |
| Log slices under locks, and apply them at the commit | The log holds resulting bytes. A lock covers only the bits of a mask, so the other bits of those bytes can still change. |
| Log the data and the mask instead | Replay would have to read the image, which a follower may have left on disk. |
| **Log the expected bytes without locks; the commit record corrects what differs** | A failed compare wastes the slices. |

The last is only a compression of the commit record, so no rule of the protocol changes. What stays in one step is a copy into resident pages, and with masks a comparison.

| One replica, early, p99 of the small updates in ms | Before | After |
|---|---|---|
| Simulated, at 200 ns per KiB, three replicas, durable | 29 (maximum) | 11 (maximum) |
| An idle 32-core VM, 32 MiB with two participants, which is not staged | | 70 |
| The same with one participant; and masked | | 11; 12 |

No run on the idle machine measured one participant without staging. On a busy one, three replicas had 124 to 226 ms before, and 70 to 79 ms after, when every other workload had 47 to 118 ms.

Two other steps would each have taken longer than 20 ms. Queueing the request copied its message, so it now keeps the connection's buffer. A snapshot copies the staged bytes, so a checkpoint waits for their commit, up to
half the limit of the log. The next request starts only when that commit is persisted, which gives each follower such a moment.

The simulator stages nearly every one-node update in 9% of its seeds.

## What remains

- A large update with several participants is still one vote record. Staging it needs a vote, and undo data, that refer to the slices. The reads of an update are not staged either.
- Thousands of distinct overlapping reads in one 1 KiB bucket are still quadratic to lock.
- A follower applies its whole backlog at once when the manager asks for the LSNs that it knows.
- `OutputGate` stays a class. Its waiters wait for their connection, not for the CPU, and the scheduler only takes them from it.

## Size

```sh
cd src; directories="node coordinator protocol replica manager control"
git grep -hE 'constexpr Duration k|^  Duration \w+ = [0-9]' -- $directories | wc -l
git grep -hE '^ *Timer \w+' -- $directories | wc -l
```

These count 78 named durations and 53 timers in 0.2.1, and 122 and 75 now. **The goal of fewer is missed.** The scheduler removed two timers from the primary, and added one to the follower and seven durations.
The client's reservation queue and the staged writes add no duration and no `Timer` member. The rest came with the release's other features. Merging constants that only have equal values would lower the count and remove no mechanism, so it was not done.
