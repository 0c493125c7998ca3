# What a commit waits for during a checkpoint

## Problem

The target is that checkpoints raise the p99 by under 20%. Two pairs of runs on one node gave 22% and 4%. With a checkpoint
forced every second, three pairs on 20 VMs gave 37%, 93% and -1%.

## The old benchmark

It restarted the node between the two runs of a pair, so there was time for few pairs. And the run without checkpoints was not
free of background writes: it recycled no segment, so it prewrote as many bytes as it logged. Now two nodes alternate every few
seconds, the idle one is stopped with `SIGSTOP`, and the reference has its segments written beforehand.

## Where the time goes

`perf record` of the block and io_uring tracepoints split each log sync into four parts. 4 GiB, 20,000 updates/s, the code
before this entry, on a busy machine. Syncs that overlapped another process's I/O are left out. Medians in microseconds:

| Background I/O since the previous sync | Syncs | Submission and queue | Device write | Flush | Until the loop sees it | All |
|---|---|---|---|---|---|---|
| None | 10,840 | 13 | 66 | 76 | 50 | 231 |
| 32 to 64 KiB | 1,017 | 13 | 89 | 90 | 49 | 262 |
| To 128 KiB | 646 | 14 | 103 | 108 | 69 | 365 |
| To 256 KiB | 140 | 16 | 111 | 170 | 300 | 686 |
| More | 9 | 23 | 92 | 196 | 844 | 1,416 |

The kernel's queue plays no part. A round of 64 KiB costs 30 us. The harm comes from the larger rounds of a checkpoint that lags, and
more than half of it is the time until the event loop, which then copies larger steps and wakes more workers, sees the completion.
So the fix is to write less, and so not to lag.

That file system has no journal. On ext4 with a journal, on a loop device, with 9 checkpoints in 10 s, the journal committed 5 times, for
1.8 to 4.3 ms each. 9 of 5,748 syncs overlapped a commit, with a median of 1.5 ms against 0.85. That is too few to move a p99.

## Why so much was written

A chunk was rewritten whole at 48 extents, even if each held the same 3 KiB of keys: 64 KiB per chunk and checkpoint, however little
had changed. A checkpoint every second thus wrote 150 MiB for 1,500 updates.

| Option | Verdict |
|---|---|
| Allow more extents | Not built. The manifest and the reads of a restart grow with them. |
| Read the small extents back and merge them | Not built. It doubles the I/O operations. It would spare a follower on disk its reads of whole chunks, which remain. |
| Track the lines since the last full copy in a second bitmap, and copy them from memory | Chosen. It costs 1/512 of the image, and nothing on the commit path. |

The manifest does not say where a full copy ends, and adding that would change the format. But a full copy ends with its first extent
of less than 256 KiB. Taking an extent too many for the base is harmless, and a load rebuilds the bitmap from the others. Three defects planted
in that bookkeeping each failed the first seed of `CompactionTest`.

## Measurements

An idle 32-core VM. Runs of 4 s, in the order of the rows; p99 in microseconds. "Merging" includes paced prewriting, which
does not run in these steady states. The third VM also had the faster checksums of [bulk-load.md](bulk-load.md).

| Load | Variant | Checkpoint MiB | p99 of each run | Median | Increase |
|---|---|---|---|---|---|
| 10 GiB, 131,072 keys, 20,000/s | Before | 1,746 | 967, 919, 1039, 1023, 871, 975, 919 | 967 | 2% |
| | Merging | 151 | 1015, 927, 887, 911, 855, 1015, 951 | 927 | -3% |
| | No checkpoints | 0 | 943, 951, 1807, 855, 911, 959, 959 | 951 | |
| The same node, 1,500/s, 4 MiB of log per checkpoint | Before | 5,202 | 1231, 1439, 1519, 1247, 1103 | 1,247 | 39% |
| | Merging | 383 | 1071, 1071, 1071, 943, 895 | 1,071 | 20% |
| | No checkpoints | 0 | 895, 1119, 943, 863, 775 | 895 | |
| The same, on a noisier VM | Merging | 537 | 1647, 1007, 1055, 1455, 1711, 3007, 1015 | 1,455 | -3% |
| | And adjacent extents | 536 | 1567, 1087, 1007, 983, 2399, 4159, 1311 | 1,311 | -13% |
| | No checkpoints | 0 | 1503, 1119, 2847, 1199, 1503, 3007, 887 | 1,503 | |
| The same, on a third VM, in runs of 3 s | Merging | 525 | 1439, 895, 1055, 967, 863, 1055, 1015, 943 | 991 | 17% |
| | And adjacent extents | 538 | 799, 895, 887, 943, 1071, 1023, 1103, 911 | 927 | 9% |
| | No checkpoints | 0 | 879, 767, 855, 735, 863, 919, 831, 839 | 847 | |
| 1 GiB, 2 million keys (a quarter of the node), 20,000/s, that noisier VM | Before | 1,663 | 2911, 1151, 1199, 1807, 1119, 1071 | 1,175 | 8% |
| | Merging | 415 | 3583, 1103, 983, 1215, 1327, 1055 | 1,159 | 7% |
| | And rounds of 16 KiB | 402 | 3135, 1183, 1327, 1311, 983, 1039 | 1,247 | 15% |
| | No checkpoints (10 GiB) | 0 | 3103, 1183, 1023, 1151, 967, 895 | 1,087 | |

With the default settings the old code met the target too, so its 22% was probably noise. The forced case was a real miss. The runs
with 2 million keys lasted six checkpoints, and may lie between two waves of full copies.

## Smaller attempts

| Attempt | Result |
|---|---|
| Rounds of 16 KiB | No gain, as the trace predicts. Removed. |
| Adjacent extents: small ones go side by side instead of into the best-fitting hole, while holes are under 1/16 of the file | Kept. Write calls fell from 3,272 and 3,094 to 708 and 882 for the same 13 MiB. The p99 was lower in five of eight pairs and then three of seven, which noise explains. |
| Pauses while the manifest is written | Not built. It is now about 1 MiB per copy. |

Pacing the prewriting of segments was kept without a measurement of its own. Its unpaced writes had the size of the fourth row of the
trace, and they run whenever the log grows, as it does while a follower is down.

## Backups and catch-ups

`measure_large_node.py interference` measures the p99 during both; [performance-storage.md](../docs/performance-storage.md#background-tasks) has the figures. A backup misses its target by far.
It was not profiled. Unlike a catch-up it has no rate limit by default, and in that run it wrote its output to the disk of the three logs, at about 400 MiB/s.

With nodes of 1 GiB the `checkpoints` scenario is invalid, because its reference node wrote checkpoints too.
