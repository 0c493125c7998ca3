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

Checkpoint bytes per written byte were 6.1 for a 10 GiB image at 5,000 writes/s, and 3.1 for a 2 GiB image at 200,000.
