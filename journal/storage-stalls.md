# Stalls and restarts of a large node

## Problem

On 200 machines the p99 of one load drifted from 31 to 80 ms, and moving chunks to huge pages was a suspect. The cost of
checkpoints had been measured only with updates in the first 4 MiB of a node. A restart of 10 GB took up to 1.36 s.

## The event loop

A preloaded wrapper of `epoll_wait` timed each pass, and took a backtrace 1.2 ms into it. One run each, on a busy machine,
so the table gives the loop's CPU time.

| Work | Load that shows it | Longest pass before | Change | After |
|---|---|---|---|---|
| `MADV_COLLAPSE`, up to 64 in one step | `bench kv --spread` makes 256 chunks dense at once | 316 ms; update p99 1.06 s | A thread does them, with pauses, since each holds the mapping lock | Not seen; p99 4.9 ms |
| Starting and joining the threads that populate pages | `minitx load` | 1 to 2 ms (20 ms of wall time) | One lasting thread | Not measured |
| Waking up to 64 workers for one step | 20,000 updates/s on 10 GiB | 158 passes over 1.5 ms in 20 s | Smaller rounds, below | 0 to 3 passes |
| Freeing 10,000 retired extents | The same | 6 to 7 ms | Steps of 256 | Not seen |
| Extending 5,000 extent lists, and encoding a manifest of 5 MB | The same | 6 ms | The steps build the lists, and a worker encodes | 2 ms |
| Verifying and copying loaded chunks | A restart | Not measured | Workers do it | |

**The suspect was a real stall, but not that one.** Under `bench fs` (8,000 updates/s for 15 s) no chunk became dense, and no
pass took more than 1.4 ms of CPU time. Page faults, segment prewriting and table rehashing did not show either. The drift
remains unexplained.

What remains: `malloc_trim` takes 2 to 6 ms every 5 s, and a minitransaction of 16,384 items 5 to 10 ms.

## The disk

The wrong guess was that a free event loop would fix the p99. 10 GiB, 20,000 updates/s, idle machine, alternating:

| | p99 with checkpoints, ms | Without, ms |
|---|---|---|
| 0.1.0 | 2.5, 3.0, 2.9 | 1.0, 0.9, 1.0 |
| Huge pages and manifest off the loop | 3.1, 3.4, 3.1 | 1.1, 1.1, 1.0 |
| Rounds of 64 KiB that grow with the lag | 1.2, 1.3 | 1.0, 1.2 |

The third run of the last row exceeded its time limit. At 5,000 updates/s no checkpoint ended within the 10 s, so those
runs say nothing.

A checkpoint of this node writes up to 300 MB, mostly compaction. The paced steps could not carry that, so it fell behind
and then wrote 2 MiB at once, and each log sync had to flush that too. Now the pauses end first, and the rounds then double
with each 4 MiB of lag. The manifest, the scrubber and a follower's reads for compaction go in the same rounds. The price
is that a checkpoint of an idle node takes about 15 s.

Compaction comes in waves of about 32 checkpoints, because uniform writes bring all chunks to 48 extents together. The
runs did not record which part of a wave they hit.

The first two rows also had single stalls of 30 to 50 ms. They followed the runs without checkpoints, whose long log was
then removed from a file system mounted with `discard`, so the benchmark now waits for that. The removal was
paced later: [storage-limits.md](storage-limits.md).

## Restart

`strace` of a restart on three cores, with 73 MB of log:

| Phase | Time | Cause | Change |
|---|---|---|---|
| Scan | 0.3 s | It read 184 MB: whole segments into one growing buffer, and a bulk load had extended some to 80 MB | Reads of 4 MiB that stop at the end of the log; such segments are removed once frames are small again |
| Replay | 0.9 s | It read the log again, while four threads zeroed 10 GB of huge pages | The scan keeps the batches; each loading worker zeroes its own chunk |
| Election | 85 ms | Its syncs queued behind 16 MiB of background reads | The background load starts 100 ms later, with four reads in flight |

The changes were measured together. On the idle machine, alternating, with 138 to 197 MiB of log:

| | First commit, s | From promotion to serving, ms | Fully loaded, s |
|---|---|---|---|
| 0.1.0 | 0.71, 0.86, 0.73 | 30, 47, 43 | 7.4, 6.8, 6.5 |
| Now | 0.62, 0.45, 0.49 | 1, 1, 0.8 | 8.1, 6.5, 7.0 |

Keeping the batches in strings spent 45% of the replay's CPU time on page faults and copies, so they are in one mapping of
huge pages. The rest is one read of the log and about 0.25 s of CPU time, which do not overlap. A shorter log would cut
both, and multiply the compaction.
