# An update that arrives after its call has failed

## Problem

In an outage the mount answers a call with `EIO` while its update is in flight. That update could then overwrite a later one of another mount ([OPEN4](bugs/OPEN4.md)).

No test with a paused node showed it, even when the other mount's connection became readable first. Dropping the first mount's packets did, in 6 of 6 runs:
TCP delivers the update after the partition.

## Options

| Option | Result |
|---|---|
| Withhold the reply until the outcome is known | The caller could not be killed, and the death of the mount has the same effect as a reply. |
| Compare the old bytes | It needs a read before each write, and misses a later write of the same bytes. |
| Compare the high bits of the inode's times | Concurrent updates would rarely conflict, but the result would depend on the hosts' time of day. |
| Compare an epoch, which a client raises unless it has just seen it change | Not built. Concurrent updates would rarely conflict. It assumes clock rates, and every client needs state for each inode that it updates. |
| A deadline on the node's own clock | Not built. It has no conflicts, and also orders the update before later reads. It changes the protocol, and must survive failovers. |
| **Compare the update count of each inode that the update changes or frees** | It needs no clock and no new field. Only mounts compare, and every client's updates count. |

The first version guessed a count of 0 for an uncached inode, and relied on the failed compare to correct it. With a tiny cache it never finished, which the model test found. The commit now loads the inode.

The second version starved a create beside another mount's loop of `mknod` and `unlink`. Its attempts alternated between a confirmation of `EEXIST`, which did not compare the count, and a
create with the stale count. A confirmation now repeats the compares of the last commit.

## Cost

Updates of one file or directory by several mounts no longer share a sync. The nodes' reservations keep them fair: the slowest mount had over 97% of the mean rate.
The table has calls per second in three alternating runs of 2 s, on two nodes of three replicas, at load averages of 34 to 47.

| Load | Before | After |
|---|---|---|
| One mount overwrites 4 KiB | 994, 871, 703 | 1,215, 1,731, 259 |
| Eight mounts overwrite disjoint blocks of one file | 4,206, 5,680, 6,678 | 1,649, 1,409, 604 |
| One mount creates files | 338, 496, 520 | 625, 393, 407 |
| Eight mounts create files in one directory | 1,616, 3,828, 1,864 | 925, 888, 1,785 |

The epoch or the deadline would restore the earlier rate. "Before" is the rebuilt mount without this compare. Against 0.4.0, eight mounts
[write to one file faster, and create in one directory more slowly](../docs/mount.md#performance).

## What remains

The outcome after `EIO` is still unknown. The update can commit after another mount has read the old state, or has updated a different inode.
