# Telling unwritten bytes from written zeros

## Problem

FUSE does not pass `RWF_APPEND`. The mount sees a write at a size that the kernel once had, and cannot tell an append from a positional write. If another mount has
written there meanwhile, the write must fail. If that mount has only written *beyond* it, as writers of disjoint records do, it must succeed. The block map
answers for whole blocks; inside a block, both cases are zeros.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Refuse on any change of size | Writers of disjoint ranges fail. |
| Compare the range with zeros | Written zeros would be overwritten. |
| A bounded list of gaps per file | A writer that starts late needs one entry per record of the others, and all writers compare and rewrite one list. |
| A list stored in the gaps' own bytes | Takes no space, but reads must decode it, a fault there returns wrong data, and gaps of 1 or 2 bytes do not fit. |
| A descriptor between the pointer and the block | One more dependent read per block on a cold cache. |
| **One bit per byte, in blocks of the file beyond its maximum size** | |

The last slot of the depth-3 tree was unused, so it holds another tree of depth 3. Removal, block counts and `fs check` then cover the map without an inode field, and reads never touch it.
Only a clear bit means something. Truncation and hole punching only make more bytes unwritten, so they need not update it.

A map costs at least 5 blocks, which would more than double a small object file, since assemblers seek. But a handle asks only about gaps that are newer than its open. So gaps
are recorded only while a mount may have the file open, and the last close frees the map. If that client's cached inode does not show the map, it stays until a later close or the removal.

## What a write must know about the size

A write used to raise the size with `maximize`, without knowing it. Now:

| The write | Compares |
|---|---|
| Ends inside the cached size | The few highest set bits that prove the size is still large enough. Appends rarely clear them. |
| Extends the file by whole blocks | The low 12 bits, so such writers do not fail each other. |
| Extends it otherwise | The size, as an append does. |

The first design on paper compared nothing in the first row. A client whose cached size predates another one's truncation then leaves an unrecorded gap.

The last row makes n parallel unaligned writes take up to n rounds. A library program that alone has the file open therefore records nothing.

Rereading the first version found one fault: a growing truncation could free an empty root of the last tree, and store its gap below that root in the same minitransaction.

## Evidence

`OpenFileModelTest` runs 20,000 random changes from four clients with stale caches, and expects exactly the model's refusals. In `GapMapTest`, five mounts write 3,000 interleaved records of 101 bytes, one of them
after all the others, and none is refused.
