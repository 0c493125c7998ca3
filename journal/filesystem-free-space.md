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
