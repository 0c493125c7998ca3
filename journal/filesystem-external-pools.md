# External block pools

## The problem

Every block of a file was replicated memory. The customer keeps only metadata in the cluster, and its bitmaps describe its own
disks: a petabyte at 64 KiB blocks is 2^34 bits, or 2 GiB. Two things differ from the internal blocks. A write to such a disk cannot be
undone or fenced, and a bitmap that large cannot be searched by reading it. The alternatives below were rejected on paper, unless they have numbers.

## Where the bitmaps are

| Option | Verdict |
|---|---|
| A fixed region of each node | Needs a format change per pool, and space that a full file system cannot lend. |
| A table of pools in the superblock | At most a few dozen pools, and new code for names, listing and the check. |
| **A sparse regular file in a hidden directory** | Creation takes no time at any size, and names, removal in steps and the check's block accounting already exist. |

The file's pointer blocks are on one node. So that this node is not part of every allocation, each page starts with a tag made of the
pool's generation and the page's index. A client takes the addresses from its cache and compares the tags. Removing a pool clears the
tags of its summaries first, which is what stops a client with a cached bitmap.

## Finding free blocks

An `allocate` item sets any clear bits, and an extent needs adjacent ones. So a client picks a run in its copy of one bitmap, and compares
and sets those bits under a mask. It keeps one such cursor per pool. One per node would make the allocation a single-node minitransaction,
but 4,000 clients times 200 nodes are more cursors than a petabyte has bitmaps, and each would start with several reads.

The first version kept a used count in each bitmap, and sampled those. It was right, and fine up to 99%, but the cost of a search grew with the
number of bitmaps, and every client of a full pool would have paid it. The second version groups up to 510 bitmaps into a section with a summary page on the
same node. An allocation adds to two of its counts, so it gains items and no participant. Extents grew from 32 to 40 bytes for the summary's address,
and an inode holds three of them instead of four.

`time_pools`, 4 nodes of one replica on tmpfs, one run each, on a 32-core VM with a load average of 50 to 85:

| 1 PiB at 64 KiB | A count in each bitmap | Summaries |
|---|---|---|
| An allocation that gives `ENOSPC` | 465 ms, 526,345 read items | 1.6 ms, 1,033 read items |
| The longest allocation at 99% | 11.4 ms | 0.85 ms |
| Filling the last 1%, 64 clients in one thread | 222 s | 1.3 s |
| Filling the first 99% | 176 s | 131 s |
| `get_pool_usage` | 459 ms | 1.1 ms |
| Exchanges of a client's first allocation and publication | 9.5 | 12.1 |

The unit tests filled pools of 16 bitmaps, and showed none of this. Only the run at ten times the size did: at a tenth, `ENOSPC` took 35 ms.

## Extents

| Option | Verdict |
|---|---|
| The existing block map, with pool addresses | 8 bytes per block: 128 GiB of replicated memory per petabyte. |
| A sorted array | An insertion into a fragmented file rewrites all of it. |
| **A B+ tree with its root in the inode** | A frame of up to three extents takes no block. |

Each entry has a random version of its child, so one compare of the root's 160 bytes validates every cached node. Lengths are in bytes. With
block lengths, a truncation inside a block and a later extension would expose old data, which minitx cannot zero on somebody else's disk.

A cached node is trusted for its version alone, and a failed compare patches the cached object at its address. A stale block pointer could thus
have put a current version onto old entries. Nodes therefore have cache keys of their own, and a commit replaces the whole cached node.

Whether a file is external is a type code in its generation. A flag that is set later would have added a compare to every ordinary write.
The price is that a file which the mount has created cannot become external.

## Unpublished extents

| When a dead client's blocks are reused | Verdict |
|---|---|
| At its expiry, like its locks | A paused client wakes up and overwrites another file. A lock is fenced at the nodes, and a disk is not. |
| After a further delay | The same, only rarer. The page cache of a host can also write a dead process's data much later. |
| When the `FileSystem` object is destroyed | Its buffered or asynchronous writes can still be pending. |
| When the file is removed | A live writer would lose its blocks to any `unlink`. |
| **On request, per client** | Only the operator or the scheduler knows that a host is fenced. Until then the blocks leak, visibly. |

The request names a client and not a host, because a rebooted host has new clients, one of which can be expired by mistake at that moment.
An allocation that the application never got, because its outcome was unknown, is safe to free, and its own client's repair does that.

## Publishing and renaming together

A frame is usually written under a temporary name and then moved. With two calls, a crash between them leaves a complete file that nobody
looks for, and the frame costs one more durable exchange. `publish_and_rename` adds the items of a publication to the transaction of a rename.

One minitransaction that also sets the bits was rejected. The file would then own blocks whose data is not on the disk yet, and a reader would get the bytes
of their previous owner. Marking such an extent as unwritten needs the same second update, and lets an `unlink` free blocks that are still being written.
So the bits and an allocation record are stored together, and the record then becomes an extent together with the inode's update. No bit is ever set without an owner.

## What changed after commit 291d3cb

That commit has the first implementation, for an older file system, and the figures above and in the next section.

| Then | Now | Why |
|---|---|---|
| A pool was a regular file, with its geometry in `Inode::device`. | It is a block device. | A regular file keeps its execution count in those bytes. No write or truncation accepts the new type. |
| A search read random sections. | It first probes their nodes. | With one node stopped, new clients timed out, as in [API12](bugs/API12.md). |
| The last close of any regular file looked at its last pointer for a gap map. | External files are exempt. | That word is a part of their third extent. |

## The cost for other files

The default workload of `bench fs` on the in-memory cluster, 8 nodes and 16 clients, 80,000 updates, three runs of the commit before and of the commit that added pools and extended attributes:

| Per update | Before | After |
|---|---|---|
| Node requests | 1.3612 to 1.3616 | 1.3613 to 1.3615 |
| Items | 13.255 to 13.263 | 13.254 to 13.265 |
| Bytes of the items and their masks | 325.7 to 327.8 | 325.8 to 326.6 |

With `--pool-size`, 64 client processes on 4 nodes took 1.125, 1.117 and 1.113 exchanges per update at 8 GiB, 100 TiB and 1 PiB, against 1.003 without a pool. About
11% of the updates were allocations, which take two. The 8 GiB pool has only five bitmaps for all clients, and had 51 bitmap collisions in 5 s, against 27 without a pool.

## The format

The minitransaction that creates the directory of pools also sets a feature bit of format version 4. A file system without a pool is unchanged.
