# Telling other data from our own

## Problem

In 0.2.1 the format looked only at the 4 KiB header of each 4 MiB group, so 3 MiB loaded at offset 5 MiB were overwritten.
`bench kv`, `bench hot` and `load` checked nothing, and the file system used added nodes unchecked.

## Finding data in a sparse node

| Option | Result |
|---|---|
| Read everything | Not built: a node can have 1 TiB. |
| An administration request | Not built: the file-system library has only a client credential. |
| An item that locks and scans a range | Not built: the lock table has a bucket per KiB. |
| A read of a bitmap of written 2 MiB chunks | Chosen. One read of 64 KiB per TiB, with the failover handling of any read. |

The map takes no locks, so it includes the writes of open votes: their client may already have its acknowledgment.

## Space that joins later

A marker on each node would cost every client a read per node, on the path of its first allocation there. The table on
node 0 is read once at open. A file system of 0.2.1 has no table, and cannot tell a freed group from other data, so its
first open takes all present space.

## A benchmark's own data

| Option | Why not |
|---|---|
| A marker that claims the region | Misses data written after the run, and needs a place itself. |
| A digest at the end of a run, or erasing | A killed run leaves neither. With several hosts, nobody knows the end. |
| A tag in each word's high bytes | Misses a short write into the low bytes. |

Chosen: each stored word is a 40-bit value times an odd constant. Zero and sums stay valid, so `add` items work
unchanged, and other bytes pass with a probability of 2^-24 per word. The allocation bitmap cannot be encoded so. It is
recognized by the invariant that the workload verifies anyway: its set bits equal the initial ones plus the counters.
A write that keeps the initial bits and the number of set bits goes unnoticed, and so do written zeros elsewhere.
