# ENOSPC with free space, and an inexact df

## A directory on a node without free cells

A directory's records were bound to the cell table of its node. With 8 MiB nodes it gave `ENOSPC` at 8,192 entries, even for a rename, while `df` showed 89% free.

| Option | Why not |
|---|---|
| Cells on another node, named in the slot | A slot has 35 spare bits of code space. A node, a group, a cell and a length need about 46, so only a part of a large cluster would be reachable. It also fails on one node with long names. |
| Report the cells in `df -i` | One full node would show the whole file system as full, or not at all. |
| Move the directory | Its inode number is its address. |
| **Overflow blocks in the directory's own block map** | Chosen. Blocks can be on any node, `rmdir` already frees them, and `df` counts them, so `ENOSPC` means that `df` shows no space. |

An insertion into an overflow block costs one more read, of the block's bitmap. A client used to search all bitmaps of a full node again for each failure; it now
does so every 10 s, or when no block is left. Extended attributes are still bound to the cells of their inode's node.

## df

It extrapolated from 256 groups, and was off by 17%, because a few groups are full and most are empty.

| Option | Why not |
|---|---|
| Counters that every update changes | Two or three more items in each update, on one hot word per node, and a migration. |
| Read every header | 2 GB per `df` at 2 TB. |
| **The node counts the bits** | Chosen. Like the data map, it is a read outside the address space, so the protocol has no new message. |

`minitx fs usage`, which counts all four tables, took 20 (14-23) ms for a node of 10 GiB and 72 (62-85) ms for one of 100 GiB, with every header written. `minitx read` took 10 ms.
These are five runs on a machine at a load average of 60. A first version sent 1,024 groups per request, which held the node for over 2 ms; it is now 256. The mount reuses the answer of a large file
system for a time in proportion to its size.

## RWF_APPEND in the mount

`fuse_write_flags` in Linux passes the file's flags and not those of the call. `/proc/TID/syscall` has them, but reading it waits until the thread is off its CPU, so it is not for every write. A write
at the size that the kernel may have therefore compares the size, and asks only if that has changed. A first version took that size to be the last one reported or written. It lost 1 of 400 appends
under concurrent `fstat` calls, because the kernel drops a reply that races with another request. The mount now keeps bounds.
