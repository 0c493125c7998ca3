# Log format

## Problem

A durable update waits for one sync, and the whole transaction should cost about 1 us of CPU. A power loss keeps any
subset of the unsynced sectors, so recovery must tell a torn tail from damage, and stale bytes must never pass as
records. 600 replicas must also start on one disk. All figures are from a shared 32-core virtual machine (ext4, virtio)
that other jobs were loading, so the ranges are wide.

## Checksum unit

`storage_benchmark` appends and seals 300-byte records, three alternating runs:

| Checksum and header | ns per record |
|---|---|
| Per record | 156, 197, 153 |
| Per batch of 256 | 99, 90, 102 |

Per batch, chosen. The batch is also the unit of replication, so a follower verifies once and stores the bytes unchanged.
A frame chains the checksums of its batches instead of hashing their bytes again. Without that digest, a torn frame in a
recycled file could consist of valid batches from the file's earlier use.

## Prewritten segments

4,000 writes of 4 KiB with `dd oflag=direct,dsync`, three alternating runs, under heavy load from other jobs:

| File | us per write |
|---|---|
| Appended to | 774, 484, 666 |
| Prewritten | 792, 370, 261 |

Segments are prewritten and recycled. They start at 256 KiB and grow by a quarter of the log, so an idle replica has
about 512 KiB. When no free segment is ready, the frame extends the current file: slower, but it never waits for zeros.
A recycled file keeps its name, since a rename would need a directory sync on the commit path.

## A new block for every frame

Rewriting the last partial block would save space, but a torn rewrite can destroy synced records. The cost is padding:
the log writes 28 bytes per updated byte at 5,000 single writes per second, and 2.7 at 200,000, where 2.3 is the record.

## Cutting a tail

Two designs were considered; only the second was built. Zeroing the tail takes many writes, and a crash between them
leaves a hole followed by valid frames, which looks like damage. Instead, every start and every truncation opens a new
segment whose first frame names the last surviving record. That is one atomic write, and the cut bytes are never
overwritten or read again.

One case needed more: a segment whose first frame is torn. Its sequence is issued again, and a later torn write could
complete the old frame, so recovery removes that file durably first.

## One write in flight

Every frame then proves that all earlier ones were synced, which makes the damage rule exact. Overlapping syncs could
shorten the wait of a record that just misses a write by up to one sync; that has not been measured.
