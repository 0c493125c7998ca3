# Allocating inodes, cells and blocks

## Problem

A create fills the inode that it allocates, and a write fills its block. An allocate item picks a bit
without conflicts, but its result can only be data, so it cannot tell the same minitransaction where to
write.

## Options

| Option | Verdict |
|---|---|
| Allocate first, fill in a second minitransaction | Two exchanges, and a dead client leaks the unit. Not built. |
| Each client reserves a batch on each node | No aborts, but 4,000 clients times 200 nodes hold reservations, and those of dead clients need a liveness protocol. Not built. |
| Guess a unit; compare and set its bit under a mask | Chosen for inodes, cells and written blocks. Nothing is reserved. |
| An allocate item with a reference into the block pointer | Chosen for blocks that are only allocated. A flag in the pointer makes them read as zeros, so nothing is written to them. |

A guess is a unit that this client freed, else a random one. After one wrong guess on a node, the
client reads that node's bitmaps, in the background, and guesses from them.

## Measured

`bench fs` on the in-memory cluster, 16 nodes of 64 MiB, 320 clients; bitmap collisions per 100 updates:

| Version | Collisions |
|---|---|
| Every freed block becomes a guess | 1.2 to 1.4, not falling |
| Blocks that came from an allocate item do not | 0.36 at first, then 0.08 |

An allocate item takes the same low bits again at once, so those were the worst possible guesses for
`mkdir`. With reserved directories, which fill more blocks, real processes gave about 0.5.

All of this is at a few percent of inodes in use. A fuller cluster was not measured. There, each
client's first guess on a node fails as often as units are in use, and later ones come from reads.

A Zipf distribution over fixed bitmaps would keep the hottest one full: it has 632 blocks, and by
calculation its share of the benchmark's blocks is several times that. The benchmark therefore
rotates which bitmaps are hot.

## A nearly full node

With 4,000 clients and 32 updates in flight each, up to 2,638 updates of a 10 s run timed out. A trace of the slow ones showed only `mkdir` and `allocate` on node 0, with 8 to 22 bitmap
collisions each. Zipf traffic fills the hottest node's blocks. Other clients keep freeing a few, so every read of its bitmaps finds some, the node never counts as full, and all clients claim the same ones.

| Option | Verdict |
|---|---|
| Mark the node as full after several wrong guesses | Not built: a client would avoid a node for good because of one burst. |
| After three lost claims, take an operation's inodes and blocks from a random node | Chosen. With 2,000 clients and 100 nodes, 30 and 47 timeouts per 12 s became 0. |

The unit tests filled a node with one client, and the earlier timeouts of saturated runs were taken for overload.

## Nodes that fill up

Creates collapsed as a large node filled, for three reasons. A search probed adjacent groups, so full groups formed runs of up to 461 of 511. Each concurrent create ran its own search.
And a create on a full node read all bitmaps of each following node, which every new client repeated.

| Option | Verdict |
|---|---|
| Exact counters per node or group | Not built: one more item in every update, and existing file systems would need a recount. |
| A stored bit per full group | Not built. It cannot prove `ENOSPC`, and a sample of 256 bitmaps already finds the last 1% of a node that 0.4.0 filled. `LargeNodeTest` needs under 1.15 requests per claim there. |
| **Groups in a random order, and a sample whose size follows the free share** | At 90% of 10 GiB, the longest run of full groups was 6 of 2,559. Before, it was 153 of 511. |
| **One search per table and node at a time** | Waiters take its candidates. They share a failed search of all groups only if it began after their call, so that `ENOSPC` stays true. |
| **Four stored hint bits per node** | Three say that a table is full, and one that half of the inodes are in use, from where a blind guess costs more than a read. A client loads them when it opens the file system. With the fourth bit, its first claim takes 2 exchanges. |
| Clear a hint with each free | Not built: a nearly full node would alternate, and node 0 would get each change. The clients that a hint turns away check it instead. |

One node of 2 GiB with one replica, three clients with 256 directories in flight each. One run per version, an hour apart on a busy 32-core VM, so compare rates only within a column, and roughly.

| Inodes in use | Before: creates/s | Exchanges | After: creates/s | Exchanges |
|---|---|---|---|---|
| 0 to 10% | 55,800 | 1.57 | 59,300 | 1.17 |
| 10 to 50% | 53,800 | 1.74 | 68,200 | 1.12 |
| 50 to 70% | 41,700 | 2.10 | 87,900 | 1.13 |
| 80 to 90% | 22,100 | 3.13 | 84,500 | 1.15 |
| 90 to 95% | 10,400 | 3.72 | 88,600 | 1.13 |
| 95 to 99% | 6,400 | 5.12 | 82,600 | 1.15 |

A shared read counts for one operation, and a read in the background for none. The random order and the shared search were measured only together.

Two nodes of 10 GiB with four clients made 113,000 creates/s up to 5%, 156,000 up to 50%, 122,000 up to 90%, 147,000 up to 95% and 164,000 up to 99%, with 1.14 to 1.21 exchanges.
The machine's load average fell from 26 to 7 meanwhile, which favors the later stages. At 99%, a create in a random directory, mostly not cached, took 2.29 exchanges, against a target of 2.
A new client's first create took 3.2 with its registration.

Beside 200 full nodes and 10 empty ones, the first create of 50 new clients took 86.3 exchanges on average (163 ms), and now 2.9 (3.9 ms). One of them registers the client.
Only the hints can explain that, because those nodes had three groups and the clients one operation. An earlier prototype that was not kept needed 4.2.

Rates of different minutes mean little on a shared machine: a later fill of two nodes of 10 GiB made 135,000 creates/s up to 5% at a load average of 1, and 59,000 from 90 to 95% at 38.
So an independent test filled an empty cluster and one at 90% at the same time, in three steps of 1.7%. The full one had 110%, 100% and 108% of the empty one's rate.
At 99%, a create in a random directory then took 1.93 exchanges in each of three runs, with two clients and 3,000 creates/s. The cause of the difference from 2.29 was not isolated.
