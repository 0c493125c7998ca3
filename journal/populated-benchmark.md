# A benchmark on a populated file system

## Problem

Every figure up to 0.4.0 came from the mixed scenario: at most 256 files per client, all cached before the warm-up, in directories
reserved for eight times their entries. It takes 1.00 exchanges per lookup and per update. A client of a file system with 2 billion files has seen
almost none of them, so that scenario measures the commit path and nothing of the data structures.

The new one must reach any file, let thousands of clients share directories without talking to each other, and still have exactly one right value for
every answer. It must also leave the tree as it was, because a fill takes minutes to hours.

## Who may change a file

Only the last option was built. The others were rejected by calculation.

| Option | Why not |
|---|---|
| Anyone, and a check accepts each state that some client can produce | A lookup must then accept `ENOENT`, so a lost file passes. |
| The owner is a hash of the file | With 4,000 clients and 187 files per directory, a client owns a file in under one directory of 20. |
| The owner is a hash of the directory | 320 clients on 80,000 directories have 250 each, and have cached them within a minute. They also share nothing. |
| Each update is followed by its inverse | No update has three nodes, because that needs a file that an earlier update has moved. |
| **A schedule that every host computes from one key** | Chosen. Each visit of a directory gets up to four of its files, until half are assigned. All clients read the other half. |

The update mix is that of the mixed scenario by construction. There, a file is created, changed a few times and removed. Here a record takes an assigned file where
it would create one, and the create moves to the end of the cycle, where it restores that file. So at most one file per record is ever missing from the tree,
and the parent process restores those from shared memory, also for killed clients.

## What it does not measure

- Only the first update of a cycle meets a file that the client has not seen. That was 23% of the updates in a run on 923,000 files. The restoring create finds a slot that the client has freed itself.
- The busiest directories have no file left to assign after a few dozen visits, and then get new names.
- Creates balance removals, so a client reuses the inodes that it has freed. The cost of finding space on a full node shows in `bench populate`, not in the run.
- A path resolution counts as one read, although it takes 14 exchanges. It is 1 of 36 operations, so it sets the p99 of the reads.
- Files have no contents, apart from the blocks that the run allocates.

## Baseline

The library and the servers are those of 0.4.0. One 32-core AMD EPYC VM ran 16 nodes of 1 GiB with three replicas, 320 clients and the proxy. Each of three rounds
filled a new cluster to 90% (14,954,866 files in 79,856 directories, 22 GB on disk), and ran each load for 10 s after a warm-up of 2 s, with four reads per update.
No operation failed, every answer was right, and no primary changed. The VM's cores waited for the host for 302, 82 and 17 s in the three rounds.

| Scenario, updates/s | p50, ms | p99, ms | Reads' p99, ms | Exchanges per update | Server; client CPU per update, µs (median) |
|---|---|---|---|---|---|
| Mixed, 12,000 | 6.2, 5.1, 5.1 | 14.1, 9.0, 8.6 | | 1.00 | 749; 664 |
| Populated, 6,000 | 5.4, 5.2, 3.3 | 26, 26, 13 | 47, 46, 24 | 1.85 | 1,795; 1,001 |
| Populated, 12,000 | 9.6, 8.1, 7.3 | 38, 32, 29 | 80, 68, 61 | 1.71 | 929; 799 |
| Populated, 24,000 | 11.4, 10.8, 10.6 | 52, 47, 41 | 87, 84, 84 | 1.63 | 503; 563 |
| Populated, closed loop of depth 8: 34,400, 38,900, 41,100 | 11.9, 11.0, 10.9 | 71, 59, 53 | 111, 99, 94 | 1.55 | 320; 282 |

900511b itself, alternating with these rounds, gave a p99 of 18.4, 9.1 and 10.9 ms in the first row, so the mixed scenario has not changed.

| Exchanges at 12,000 updates/s | | | | | |
|---|---|---|---|---|---|
| lookup 2.48 | absent lookup 1.04 | getattr 1.00 | path of six components 14.05 | create 1.32 | unlink 1.93 |
| rename 1.63 | setattr 1.63 | link 2.24 | allocate 2.34 | free 1.00 | mkdir 2.73 |

The fill took 202, 187 and 180 s, with 1.19 exchanges per create. Its rate fell only from about 83,000 to 72,000 creates/s.

## Wrong guesses

- A lookup was expected to take about four exchanges, as with uniform access. It takes 2.5, because a client stays in a directory and so has its inode.
- The fill was expected to collapse near 90%, as on two nodes of 10 GiB. Nodes of 1 GiB have a tenth of the groups to probe, which is the likely reason that it did not. Measure free space on large nodes.
- Exchanges per update fall as the rate rises, because a client then does more in the same time, and its cache is warmer. Compare runs of equal rate and length.
