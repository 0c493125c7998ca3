# Offline salvage

## Problem

Online forced recovery had to give running servers and clients one answer for attempts that the disks cannot decide. Each patch
opened another case ([SCOPE3](bugs/SCOPE3.md), [DONE1](bugs/DONE1.md)). Salvage gives no such answer: it writes the surviving bytes to a
backup, lists what it could not decide, and a new cluster id fences every older client, disk and manager.

## Decisions

**Complete votes commit, even beside an incomplete node.** The first design aborted them unless a participant had logged the
commit. But the votes are what makes an update durable, and its commit records are lazy, so that rule drops the last acknowledged updates of every
crash although the disks hold them in full. Committing is wrong only if the missing tail held a revocation that no other
participant has logged. Both runs leave the same bytes, so the report lists the attempt, and `--abort-undecided` gives the other rule. The same choice closes [KB19](bugs/KB19.md).

**One round of summaries.** Where a deposed primary's log ends depends on failure entries that only other hosts may have. A second round would cost
the operator another step on every host. Each attempt is therefore summarized with the LSNs of its vote, commit and abort, and the plan
evaluates it at any end. Listing every attempt since the checkpoint was estimated at 4 GB for 600 replicas, so the released ones share a budget of 2^20 per cluster.
The summaries are binary files, not the JSON of `inspect`.

**Completeness is the restart's own predicate.** The plan calls `classify_copies` and `find_quorum` as if `resume` had named every replica. Its witness check is separate, because
it has whole logs instead of their last LSNs, and must tell which of two histories holds a record.

**Summaries read no checkpoint.** That would read all three replicas, 375 GiB per host, as much as the restore. The plan of a 10 GiB node takes 0.1 to 0.3 s instead.
The export verifies the one copy that it reads, and damage leads to a verified summary and a new plan, which keeps the finished nodes.

**The export builds one chunk at a time**, from its extents and the replayed writes. Loading the image as a server does would take 10 GiB per node. Six runs
on one 10 GiB node peaked at 72 to 229 MiB. The export takes 7 to 9 CPU-seconds per 10 GiB, which overlap its I/O, so unchanged extents get no
separate path that copies them as they are.

**The exported LSN is a hash of the node's plan.** The existing check of a backup's cut then refuses directories of two plans, a repeated export recognizes its finished
nodes, and the catalog keeps its format.

**The tombstone is an empty file with the cluster id in its name.** It needs no free block, and a new cluster can reuse the path.

## Time

One node of 10 GiB, on a shared disk, at load averages of 28 to 103. `dd` copied the same bytes in 11.4 to 19.5 s. The two versions ran alternately.

| `restore` | Seconds | CPU-seconds | From the stop until a commit |
|---|---|---|---|
| Verifies, then copies through the page cache, one write at a time | 36.7, 48.5, 37.6 | 20 to 23 | 49, 64, 52 s |
| Verifies while it copies, with direct reads that overlap the writes | 12.4, 17.1, 11.8 | 2 | 29, 31, 25 s |

The parts of that change were not timed separately. Twelve smaller nodes in parallel were no faster than one, and neither was `dd`, so this disk is the limit.
On 16 hosts with such a disk, 2 TB extrapolate to 10 to 18 minutes, which misses the goal of 10; restoring two of three replicas gives 8 to 13.
Exporting straight into a new replica's directory would save another quarter of the four copies. It is not built, since it leaves no backup.

## Wrong guesses

Independent model-written tests found both.

- *A failure entry always justifies a truncation unless a witness objects.* An entry from a run on old disks then cut durable records from the current disks, which had
  returned. No honest election loses a record that a majority holds, so such a record now outranks the entry.
- *Only updates of several nodes can be in doubt.* With a deposed primary's disk as the only copy, and managers without state, the tail held single-node commits whose clients had seen an
  abort. The report said only that the node might lack updates. It now lists every commit of an incomplete node after the last record known to be persisted.
