# Checkpoint format

## Problem

Updates write about 128 bytes at scattered addresses of a 10 GB node. A restart must commit within 1 s, which bounds the
log to replay at about 128 MiB, so checkpoints are frequent and most changed pages hold one changed record. A crash must
leave the previous checkpoint usable, and a follower or a backup must be able to copy one while the next is written. All
figures are from `storage_benchmark` on a shared 32-core virtual machine that other jobs were loading.

## Layout

| Option | Verdict |
|---|---|
| Pages updated in place | Not built. A torn page fails its checksum, and a copy cannot pin a version. |
| Two slots per page | Not built. Twice the disk, and loading reads twice the data or seeks. |
| Copy-on-write pages of 4 KiB | Modelled with `--tracked-bytes 4096`; see below. |
| Copy-on-write extents of changed 64-byte lines, per 2 MiB chunk | Chosen. |

A global delta file would be as compact as extents, but a restart would have to read all of it before serving. Grouping
deltas by chunk keeps loading on demand.

2 GiB image, 200,000 random 128-byte writes per second for 40 s, one run each:

| Unit of change | Checkpoint bytes per written byte | Extent file | Writes during a checkpoint |
|---|---|---|---|
| 4 KiB page | 29.5 | 4,470 MiB | 96% |
| 64-byte line | 3.1 | 2,839 MiB | 61% |

The second figure is below the steady state, because compaction had only begun. A 1 GiB image reached 4.3 in 100 s.

Under uniform writes every chunk reaches the compaction threshold in the same checkpoint, which would then rewrite the
whole image while the log grows. So incremental extents earn a credit that compaction spends.

## Pacing

1 GiB image, 5,000 writes per second, three alternating runs. Other jobs saturated the cores, which dominates the p99.

| Steps | p50 without / with a checkpoint (us) | p99 without / with (ms) |
|---|---|---|
| 256 KiB, then a pause of 7 steps | 862/960, 624/588, 1440/593 | 7.7/7.7, 6.2/6.2, 8.1/7.1 |
| 2 MiB, no pause | 682/2257, 469/1351, 479/1684 | 10.7/8.9, 7.1/7.7, 8.7/10.5 |

Unpaced steps triple the median while they run. One paced run on a quieter machine, with a 10 GiB image, had a p50 of
350/366 us and a p99 of 1,174/923 us.

## Loading

The limit was not the disk but zeroing fresh huge pages, which on this virtual machine also faults in the host.

| Pages are made resident by | Load rate, 10 GiB | Sequential read |
|---|---|---|
| The event loop | 800, 1048, 919 MiB/s | 1819, 1862, 1858 MiB/s |
| Four background threads | 1465, 1370, 1296 MiB/s | 1419, 1719, 1461 MiB/s |

The manifest marks dense chunks so that the threads can start before any extent is read. They first used
`MADV_POPULATE_WRITE`, and one replay of 203 MiB then took 4.3 s. That call holds the process's mapping lock, which every
heap extension of the replay needs. With a plain atomic write per page, replays of 228 and 244 MiB took 0.51 and 0.41 s.

Huge pages are requested per chunk with `MADV_COLLAPSE`, and the mapping is otherwise `MADV_NOHUGEPAGE`, so a sparse 1 TiB
image stays small under any system setting.

## Bulk load: no gain

Filling an image runs at 80-190 MiB/s, and page zeroing leads its profile. Giving a chunk a huge page on its first write,
when the 16 chunks before it were dense, gave 109, 98 and 152 MiB/s against 82, 156 and 162 without, and was removed.
