# Open files, locks and dead clients

## The problem

In 0.2.1 a pin and a lock existed only in one process. An outside check found the results. Two mounts that each
incremented a counter 200 times under `flock` got 363. A file that another mount removed gave `ESTALE` although it was
open. A mount that was killed during removals leaked inodes and blocks until an offline `fs check --reclaim`.

Reading the code showed a sibling: the removal of a file above 32 MiB freed blocks in steps and kept the generation, so a
reader with the old id got zeros for the freed part.

## The design

Clients, open files and locks are 64-byte records (`src/fs/state_format.h`). An inode counts its records, and one without a
name is freed with the last of them. A record whose client is gone may be released by anybody. A removal in steps has a
record without a client, and changes the generation with its first step. The alternatives below were rejected on paper,
unless they have numbers.

**Where the records are.** Cells or blocks would make `open` fail on a full file system, and a migration need free space.
Rounding the block count down to a multiple of 8 had left 1 to 7 blocks unused in every group, which became the fourth
table. The price is a fixed limit: 416 records per 4 MiB with the default geometry.

**How a remover learns of an open file.**

| Option | Why not |
|---|---|
| A bit per mount in the inode | At most 64 mounts. |
| Free nothing until every mount has confirmed | Opens would cost nothing, but each mount would process every removal, and one dead mount would stop all freeing for a timeout. |
| A record and a count (chosen) | The first open and the last close each take an exchange. |

A remover that sees a nonzero count adds a record of its own and compares no count. Otherwise a stream of opens could
starve it.

**The fence.** Comparing the client's record adds its node to every update. A word per client on every node limits the
number of clients, and needs all nodes for a registration. Instead each node has one word, which every expiry of a lock user
increments. A client compares the value that it last read together with its own record. Another client's expiry costs it two
more exchanges per node. Only clients that have locks compare it, because a lost open file is caught by the inode's
generation. Reads are fenced too: a reader that has lost a shared lock could see half of another's update.

The expiry compares the group table, so that it cannot miss a node that was added meanwhile. It needs all nodes.

**What fails after a wrong expiry.** NFS fails only the locked file. But a lock file usually protects other files, so here
every operation fails until the owners have unlocked.

**Time.** A watcher expires a client after ten equal reads of its record, a tenth of the timeout apart. It compares no clocks,
and an outage of the record's node counts as one read.

**Waiting for a lock.** Waiters poll, every 8 ms at most. A queue in the file system would block new shared locks behind a waiting
exclusive one, which Linux does not. Instead a waiter sets a flag from its sixth poll on, and the client that unlocks then
waits 16 ms before it waits for that lock again.

## What failed

- The first registration was durable. With early acknowledgments and a frozen disk, the first `unlink` of a mount then hung,
  which a rollback test of the mount found. Only a lock needs a durable record, and it depends on the record anyway.
- Every client checked each 10 s whether the sweeper was alive. With 4,000 clients that is 400 requests per second to node 0,
  and the clients took more CPU time in all three pairs of runs. Clients that use no inode now check each 100 s, and the interval
  grows with the number of nodes.

## Measurements

A 32-core VM that other work kept at a load average of 30 or more, so latencies varied more between runs than between versions.

`bench fs`, 4,000 client processes, 8,000 durable updates per second for 20 s, 4 nodes of one replica on tmpfs, all on 6 cores.
Three alternating pairs of runs for each variant. Saturation was not measured.

| Version | Server CPU, s | Client CPU, s | Exchanges per update | Node 0's share of the nodes' CPU |
|---|---|---|---|---|
| Before | 16.8, 17.5, 17.9 | 29.4, 30.4, 30.3 | 1.023 to 1.027 | 28% to 29% |
| A check each 10 s | 17.3, 17.5, 20.2 | 34.0, 31.1, 33.1 | 1.022 to 1.026 | 29% to 30% |
| Before, second series | 18.6, 18.7, 16.9 | 34.0, 30.9, 31.0 | 1.024 to 1.026 | 29% |
| A check each 100 s | 18.9, 17.6, 16.8 | 31.2, 32.1, 30.1 | 1.022 to 1.027 | 29% |

One mount, 2 nodes of three replicas, medians of 2,000 calls in three runs. The second column also has other changes to the mount.

| Calls | Before, us | After, us |
|---|---|---|
| `open` and `close` | 247 to 264 | 426 to 439 |
| `flock` and unlock | 1, within one mount only | 457 to 760 |
| A write of one byte | 74 to 85 | 89 to 93 |
| The same under a lock | 75 to 84 | 85 to 97 |

`LockModelTest` passed with 300 seeds, each with 150 pauses or kills. With the fence removed, its counter test failed with each of
the four seeds tried.

A file system that 0.2.1 had filled to the last inode and block, with a leaked file of 99 blocks, served a lock and a read at
once. The leaked file was free 5 s after the mount.

## Dead clients on 200 nodes

The sweeper read the state records of all groups at 2,048 per second. That is 250 s for 200 nodes of 10 GiB, and a dead client's removed file was freed after 115 to 275 s.

| Option | Verdict |
|---|---|
| A cycle of 4 s | Not built: 128,000 read items per second from one client, for ever. |
| All state records in a few groups | Not built: opens would collide, and each scan would read every open file. |
| **Only client records and removals without a client in each node's first 32 groups** | One read of bitmaps per node every 3 s, and no change of the format. The slow cycle stays for records elsewhere. |

The scan sees each heartbeat count, so a client whose count has changed needs no watcher. Whoever expires a client sweeps all nodes in parallel.
On 200 nodes of 10 GiB with one replica, the file was then free after 16 s in each of four trials, polled every 2 s. That includes 5 s until the observing client became the sweeper.

The first version probed all nodes before that sweep. A test with a stopped node failed, because the probe of that node delayed all others. Each node now has a task of its own.

Not changed: if the dead client was the sweeper itself, a running mount takes over after up to 10 s per 16 nodes.
