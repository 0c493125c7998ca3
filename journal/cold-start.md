# Thousands of clients that start at once

## Problem

`bench fs` warms its caches and reserves its directories. A render job does neither: its clients start together, resolve the same
path and create files in a few new directories. `bench fs --scenario job-start` does that. The target was half the rate of the
warm default, with 320 clients and 100,000 creates.

All figures are from one 32-core VM with 16 nodes, which other work kept at a load average of 30 to 200, with up to a third of
its CPU time stolen. Counts are reliable; rates vary by a factor of two or more between runs.

## A lookup stopped every create in its directory

The wrong guess was that splits would dominate. The nodes counted 12,000 lock waits in a load of single-node updates, which take no
locks. They came from lookups: the entry is on the parent's node and the inode on another, so a lookup was a two-node read that
locked the busy directory's inode for a round trip. A mount makes such a lookup before every create.

| Variant, one replica, 3 s | Lock waits | Creates/s in the first second |
|---|---|---|
| Before | 12,400 to 16,100 | 2,600 to 5,500 |
| Without the listing clients | 21,300 | 15,400 |
| Without the lookups | 369 | 54,000 |
| With `name_version` | 1,190 at first, and under 300 in later runs | 12,000 to 57,000 |

A lock lasts a round trip, so the cost depends on the load: on a quieter machine the old code made 48,000 creates/s in the first second.
In four alternating pairs there, the change alone raised the rate to the 100,000th create by 36%, 0%, 34% and 9%.

| Option | Result |
|---|---|
| Check the entry, then read the inode | Linux does this, but the library promises that an answer was true at one instant. |
| Check the entry before and after the read | Wrong if the directory is renamed and renamed back in between. |
| Store a hash of the parent and the name in the inode | Existing directories have none, and chosen names could collide. |
| **Store a random `name_version` at each rename** | Chosen. A first lookup takes one more exchange; each later one reads a single node, and not the parent's. It uses the `device` field, which a directory does not need, and any old value is a valid version. |

A regular file can have several names, so the lookup of a file on another node than its directory still locks the inode.

## Result

The rate up to the 100,000th create, with the second in which clients start, as a ratio to the warm default of the same minute:

| Replicas | Load average | Ratios |
|---|---|---|
| 1 | 45 to 70 | 0.67, 0.49 |
| 3 | 50 to 60 | 1.06, 0.98 |
| 1 | 125 | 0.71, 0.64, 0.41 |
| 3 | 100 | 0.10, 0.84, 0.17 over 3 s; none reached 100,000 creates |
| 1, early acknowledgments | 120 | 0.57, 1.03; 0.54 over 3 s |
| 3, early acknowledgments | 95 | 0.55, 0.52, 0.72 over 3 s |

The four directories use four of the 16 nodes. A create takes 1.26 to 1.3 exchanges, because each client pays a failed compare and a
read of a pointer block for each doubling of each directory. Growing a busy directory fourfold would halve that, but doubles the
index and the cost of a listing; it was not tried.

4,000 cold clients on 200 nodes of the same machine had no error, and the slowest first update took 2.35 s. That run was limited by
the clients' CPU time, about 10 ms each. The largest part in the profile is the parsing of `cluster.toml`.

## A collapse with long round trips

On 16 server VMs with 200 nodes of 3 replicas, where a read took 14 ms, 4,000 clients offered 30,000 creates/s. About 7,000/s succeeded, half of all creates
timed out after 10 s, and the servers were idle. The errors named reservation queues at the block pointers in the directories' inodes, and at their blocks.

`tests/unit/fs/cold_start_test.cc` reproduces one of those directories with the production client and node in simulated time: 1,000 clients, 7,500 operations/s and the
same round trip. Over 2 s of load the median create took 11 s. With all reservations switched off it took 72 ms, but at 17 failed compares and 10 reads per create.
A queue serves one request per round trip, or one per 45 to 100 ms if the reservation expires, and three kinds of requests filled the queues:

- After a split, every client corrects the same block pointer. That looked like a retry on a contended range, although the pointer never changes again.
- Hundreds of clients try to split the same block. After the first has, each of the others was granted a reservation of the whole block, and abandoned it.
- A slot collision in that block followed the splitters into the queue of the pointer, since it was lower.

The rows are single runs; the library's random choices vary the slowest create by about 30%.

| Variant | Load | Median, slowest create |
|---|---|---|
| Before | 2 s | 11 s, over 19 s |
| A range that is only compared needs a second change before it causes a request | 2 s | A quarter had finished after 6 s |
| Also: unused reservations release batches, a first attempt waits without a reservation, and a split has up to 16 parts | 2 s | 37 ms, 1.9 s |
| That without the batches | 2 s | 31 ms, over 5.9 s |
| That with two-way splits | 2 s | 933 ms, 4.6 s |
| That, over a shorter load | 1 s | 72 ms, 1.8 s |
| Also: only a modified range shares its queue, and released requests get no reservation | 1 s | 70 to 77 ms, 1.3 to 1.4 s |
| That, but only a random share of the clients tries to split an overfull block (rejected) | 1 s | 100 to 260 ms, 1.2 to 2.1 s, with 6 to 9 exchanges per create instead of 4 |
| **Final**, six runs | 1 s | 65 to 88 ms, 1.2 to 1.7 s |

Twice and four times the rate gave medians of 94 to 165 ms, and 2.1 to 2.5 s at most. The slowest creates are those of the first block, whose split takes 330 ms
because older retries keep changing it. All clients start within 133 ms here, and within 1 s in the benchmark.

Batches at first also released updates of several nodes. With 0.5% of the messages delayed, three hot words then fell from 739 to 463 commits/s in `simulated_contention`.
Starting the batches at the third to fifth unused reservation left a loss of 21% to 5%, and delayed the cold start. Releasing only single-node requests gives 738 instead of 746.
So the losers of a race over several nodes still leave their queue one by one. One hot word under overload, with those delays and a new timeout per attempt, fell from 4,986 to 4,660.

The first split into several parts restarted when a cached pointer to a part was set. If the pointer to the first part was stale and that one was not, it looped
without ever sending a request. It now returns an error, whose confirmation corrects the cache.

## The benchmark's own set-up

On 16 server VMs, the set-up of `bench fs` for 4,000 clients took up to 40 s. Every client host listed, emptied, created and
reserved all 12,800 directories, which had one parent on node 0. Now each node has its own parent directory, the hosts divide the
nodes, and they wait for each other in the file system. With two hosts in network namespaces the set-up went from 18.6 s to 9.3 and 12.3 s.
