# Checking the file system while clients run

## Problem

`fs check` read the nodes one range at a time, so any update during the scan could show as damage. It also kept every inode and entry in
one process: 200 MB for 846,000 files.

## A consistent state

| Option | Verdict |
|---|---|
| Scan the live nodes, and confirm each problem in one minitransaction | Not built. An orphan or a leaked block is the absence of a pointer anywhere, which no bounded read confirms. |
| The primaries keep old pages from a marker on | Not built. Their memory would grow with the length of the check, the commit path would copy pages, and a failover would lose the snapshot. |
| Restore a backup into a loopback cluster | Not built. It needs the memory of the whole cluster on one host. |
| Take the [cut of a backup](backup-cut.md), and recover it into files | Chosen. The servers are unchanged, and a stored backup can be checked too. It costs temporary disk space for all data, file contents included. |

The snapshot is a `Client`, so the check does not know which of the two it reads. It accepts plain writes, because opening an older file system raises its version.

Replaying each node's copy is not enough. The prototype in commit 291d3cb, from which the figures before the last section come, implemented recovery again. The
[salvage's planner](offline-salvage.md) now does that. The prototype's simulation showed that both steps are needed:

| Step left out | Seeds of the `backup` profile that fail |
|---|---|
| Commit the votes that are open at the cut | 90 of 200 |
| Undo the commits that a failure before the cut has lost | 34 of 600 |
| None | 0 of 1,000 |

The copy is in a directory that a child process removes when a pipe closes. A signal handler would not cover SIGKILL, and the copy can be terabytes.

The prototype always took a snapshot. That would break checks that have only a client credential, so the default now takes one only to confirm a problem.

## Bounded memory

Each cross-check is a join by address: entries and references with inodes, and used units with bitmap words. The scan feeds four external
sorts of 16 MiB each, and one pass joins them. Arrays in mapped files were rejected on paper, because their accesses are random. STXXL would have become a
dependency of `libminitx.so` for one short template.

Walking up from each directory needs random access too. Cycles are instead found by doubling: each round joins every path with the one that starts at its
end, and drops those that reach the root. A tree of depth d takes log2(d) rounds.

The old scan stopped at a block that was already in use. Sharing is now known only after the sort, so a pointer block that points to itself would
be followed 512³ times; each scanner remembers the blocks that it has followed.

| 846,000 files, on a machine with a load average of 90 | Time | CPU time | Peak memory |
|---|---|---|---|
| 0.2.1, clients stopped | 3.0 to 3.1 s | 2.3 s | 196 to 201 MiB |
| External sorts, `--offline` | 2.2 to 2.5 s | 1.8 s | 94 MiB |
| Snapshot | 6.4 to 7.5 s | 8.8 s | 113 to 120 MiB |

One check of 3.4 million files stayed at 120 MiB and took 28 s of CPU time, but 189 s in all. The disk was shared with many builds, which is the likely cause, and was not
confirmed: two later checks of 2.5 million files took 25 and 37 s.

Half of the snapshot's CPU time is in the kernel. The replay makes one `pwrite` per logged range, and the scan one `pread` per range.

## An independent test

A model that wrote none of the check ran it on real processes.

| Test | Result |
|---|---|
| 525 checks beside four clients with files, attributes and a pool, while clients and servers were killed or paused | Each check of a snapshot or a backup gave a false `invalid_pool`. Pools are looked up by name, and the snapshot's client refused the indirect reads of a lookup. After that fix, none reported a problem. |
| 1,546 single bit flips in inodes, bitmaps, cells and blocks of metadata | No crash or hang, and `--online` agreed with `--offline` in the third that ran both. 605 were reported. The rest were mostly in freed cells and in fields without redundancy, such as times and owners. The size of a symbolic link is not checked either. |
| 52 mutants of the check, each without one report or condition | 18 passed all unit tests. Each now fails a test. |
| A full temporary directory; a stopped node | An error that names the cause, and no report of damage |

The snapshot wrote each 2 MiB chunk that had any data. Inodes are spread over all groups, so a file system with a fifth of its inodes in use took most of its address space.
It now skips pages of zeros. The table has three alternating runs on 4.2 million files of `bench populate`, on two nodes of 10 GiB with 1.7 GB on disk, at load averages of 130 to 470.

| Check | Time, s | CPU time, s | Written, GiB | Peak memory, MiB |
|---|---|---|---|---|
| `--online` to a tmpfs, whole chunks | 21.7, 16.7, 16.7 | 24.9, 19.8, 18.2 | 14.5 | 413, 247, 245 |
| The same, nonzero pages | 14.7, 16.7, 13.3 | 15.2, 17.5, 14.5 | 4.1 | 240, 232, 229 |
| `--offline` | 11.1, 10.4, 10.5 | 9.1, 8.6, 8.7 | 0.5 | 102, 104, 110 |

With 20.8 million files, `--offline` took 60 s, 53 s of CPU time and 141 MiB. `--online` with whole chunks took 85 s, 96 s of CPU time and 139 MiB.
That meets the aim of 2 GiB of memory. At 350,000 to 400,000 files/s it **misses** the aim of 2 million, because the scan has one thread.
