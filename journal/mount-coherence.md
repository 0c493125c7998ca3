# Coherent mounts

Two mounts of 0.2.1 gave wrong answers with default options: old bytes when the writer's clock was behind, 50 of 100 appended
records, one lock with two holders, `ESTALE` from `stat` and `rename`, and a successful `fsync` of a directory whose rename a
crash had undone. This file covers the FUSE side. The library stores the open files, the locks and a random data version per file.

## File contents

The kernel dropped cached pages when the size or the modification time changed, and that time is a maximum of wall clocks.

| Option | Result |
|---|---|
| Report a different modification time whenever the data version changes | Not built. `stat` would show a false time, and a `setattr` reply takes in a new time without dropping pages. |
| Keep the page cache, and invalidate it in the `getattr` that precedes each read | Built: `--page-cache`, and the only mode before Linux 6.6. |
| Bypass the page cache (chosen) | The read replaces that `getattr`, so a call still takes one exchange. A read of up to 1 MiB is one minitransaction. |

Bypassing had these traps:

- `MAP_SHARED` fails with `ENODEV` without `FUSE_DIRECT_IO_ALLOW_MMAP`, which libfuse 3.14 does not know. The mount adds the flag
  to the `FUSE_INIT` reply through `fuse_session_custom_io`.
- The kernel no longer clears set-id bits or syncs an `O_DSYNC` write, so the mount does both.
- The guess that `sendfile` would bypass the cache too was wrong: a test read `oldold` in place of `oldnew and longer`. It uses
  pages, as a mapping does. Any `getattr` therefore revalidates pages, and so does a poll every 500 ms.

An invalidation makes the kernel discard the `getattr` replies in flight, so a `getattr` with a new size must not invalidate.
The kernel drops the pages by itself in that case. An invalidation also waits for page locks and writeback, which need
replies from the mount, so each runs on its own thread.

If the mount is killed during that wait, the thread keeps `/dev/fuse` open. In the sources of earlier kernels the wait is
uninterruptible, so all users would hang. A watchdog process aborts the connection. Its first test also passed without it,
because Linux 7.3 makes the wait killable. The second holds a copy of the descriptor, and fails without the watchdog.

## Cost

Seconds: the median and range of five alternating runs, on two nodes with three replicas and a 32-core Xeon VM that other work
kept at a load average of 30 to 85. The second column runs the mount code of 0.2.1 on the new servers and library, where a
majority confirms each read. The difference between it and the third is the cost of coherence. The archive has 1,146 entries and 8.6 MB.

| Workload | 0.2.1 | Old mount, new servers | Default | `--page-cache` |
|---|---|---|---|---|
| `tar x` | 1.71 (1.47-1.97) | 2.42 (2.08-2.76) | 2.59 (2.11-2.77) | 4.25 (2.36-4.73) |
| `ls -lR` | 1.04 (0.92-1.21) | 1.70 (1.46-1.96) | 1.73 (1.69-2.04) | 1.83 (1.64-1.95) |
| `tar d`, which reads each file | 0.96 (0.89-1.04) | 1.83 (1.40-1.88) | 2.11 (1.61-2.39) | 2.03 (1.80-2.66) |
| `rm -r` | 0.46 (0.44-0.65) | 0.66 (0.59-0.86) | 0.66 (0.59-0.85) | 0.67 (0.61-0.88) |
| Write 128 MiB in calls of 1 MiB, and `fsync` | 0.67 (0.61-0.84) | 0.66 (0.65-0.90) | 0.59 (0.57-0.87) | 0.68 (0.61-0.90) |
| Read it in calls of 1 MiB | 0.28 (0.24-0.30) | 0.31 (0.29-0.35) | 0.22 (0.20-0.23) | 0.30 (0.29-0.35) |
| Read it in calls of 128 KiB | 0.30 (0.27-0.41) | 0.45 (0.36-0.51) | 0.22 (0.19-0.23) | 0.49 (0.38-0.54) |
| 4,096 reads of 4 KiB | 0.23 (0.18-0.26) | 0.39 (0.37-0.41) | 0.33 (0.32-0.38) | 0.37 (0.35-0.42) |
| Read 16 MiB 16 times through one descriptor | 0.34 (0.27-0.40) | 0.38 (0.32-0.39) | 0.67 (0.58-0.70) | 0.35 (0.28-0.41) |
| 4,096 writes of 4 KiB, and `fsync` | 0.45 (0.35-0.74) | 0.42 (0.34-0.60) | 0.42 (0.36-0.83) | 0.40 (0.39-0.77) |
| 4,096 appends of 100 bytes | 0.36 (0.30-0.54) | 0.36 (0.32-0.51) | 0.38 (0.31-0.58) | 0.36 (0.33-0.59) |
| 300 times `flock` and unlock | 0.02 (0.01-0.03) | 0.02 (0.01-0.02) | 0.25 (0.16-0.71) | 0.18 (0.13-0.74) |

The reread and `flock` rows include the start of Python. Coherence adds up to 15% to work on small files, which is within the
range of the runs: an open is now an update, and a close sends a flush. The new servers add 40% to 90%, probably through confirmed reads:
each path component takes a lookup and a `getattr`. Fewer reads per path are the next thing to gain.

The worst case found is a program that locks a file which it also maps. Each lock call is now a durable update, and writes
back and drops the mapped pages. SQLite in WAL mode, on one mount and one replica, in three runs each:

| 300 commits per process | 0.2.1 | Now |
|---|---|---|
| One process | 0.62 to 0.65 s | 2.9 to 3.8 s |
| Three processes, which sleep when a lock is busy | 0.63 to 1.1 s | 6.4 to 15 s |

A mount could keep a released lock until another mount asks for it. That is not built.

## Races with a removal

A path-based call is a lookup and then more requests. The kernel repeats it once after `ESTALE`, which is not enough
against a loop of renames. Holding every looked-up inode at its node would turn each lookup into an update. Instead:

| Request on a freed inode | Answer |
|---|---|
| `getattr`, `setattr` | The last known attributes with no links, as if the call had preceded the removal |
| `readlink` | The target, which the first lookup read |
| Anything in a directory | `ENOENT` |
| `open` | `ESTALE` once. The lookups of that thread then open what they find, so the kernel's repetition succeeds. |
| `create` that finds the name taken | The mount opens the file, if its permission bits certainly allow that |

The `ESTALE` of renaming a directory that another mount had moved came from the kernel. It has to move its dentry, which needs
the rename lock that the same call holds. Invalidating the old name first needs the old parent's lock, which that call may
hold too. So a directory gets a new node id in each parent. The price: a working directory inside it keeps its old path.

## `fsync` after a rollback

One flag per mount was consumed by the first `fsync`. Linux's rule, one error per descriptor and one for the first later
opener, fails the same way with two processes. An error that never ends would make a directory unusable. So the mount records the
loss per inode, until the inode is updated after a failed `fsync`, and once more for each process that lost an update. A
background sync every 100 ms keeps older updates out of that set.

That design of 0.3.0 [was wrong too](bugs/MNT6-PUB5-LIM3.md). Since 0.4.0, each update is durable before its reply.

## Interrupts

`EINTR` for every `FUSE_INTERRUPT` would fail `stat` for any program with a timer, and report a failure for an update that then
commits. The kernel also sends the interrupt only for the first signal. So the mount reads the pending signals of waiting threads from
`/proc`, and replies early only to a dying one. Its update continues. Later updates of that inode, and all unlocks, wait for it.

## Checks

pjdfstest passed 8,798 of 8,798 in both cache modes. Six processes on two mounts ran 39,526 random operations while processes
and single-replica nodes were killed: no `ESTALE`, 2,569 distinct values from a counter under `lockf`, and a clean `fs check`.

## Cost of the fixes in 0.4.0

Seconds: the median and range of three alternating runs, on two nodes with three replicas and a 32-core VM that other work kept at a load
average of 7 to 12. The second column has all changes of the mount and the servers up to then, so it does not isolate one fix.

| Workload | 0.3.0 | With the fixes |
|---|---|---|
| `tar x` of 937 entries | 5.55 (4.54-6.11) | 6.44 (6.13-7.12) |
| `ls -lR` | 4.23 (4.22-4.99) | 4.80 (4.23-5.00) |
| Copy 128 MiB from `/dev/urandom` in calls of 1 MiB, and `fsync` | 1.22 (1.05-1.25) | 1.47 (1.45-1.59) |
| 4,096 writes of 4 KiB, and `fsync` | 1.60 (1.51-1.70) | 3.05 (2.67-3.60) |

Each small write now waits for a sync, so a slower disk costs more.

After [leases](bugs/FS1.md) were added, the same method gave these times, at a load average of 64 to 106 and with a disk that other work kept busy.
0.3.0 waited for no sync, so that load enlarges the difference.

| Workload | 0.3.0 | With leases |
|---|---|---|
| `tar x` of 1,267 entries | 6.55 (4.32-6.67) | 13.3 (9.70-13.4) |
| `ls -lR` | 3.59 (2.89-3.70) | 2.88 (2.20-2.99) |
| 500 writes of 4 KiB, and `fsync` | 0.15 (0.10-0.17) | 0.70 (0.43-0.84) |
| The same, while another mount has the file open | 0.13 (0.09-0.16) | 2.64 (1.51-3.24) |
| One such write after a pause, in 15 samples | 0.001 (0.001-0.005) | 0.080 (0.006-0.167) |

Four SQLite writers on two mounts made 62 transactions in 25 s, against 266 with 0.3.0, in one run each at a load average of 80.

The fixes of [LEASE1](bugs/LEASE1.md), [LEASE2](bugs/LEASE2.md), [PAGE5](bugs/PAGE5.md) and [USER1](bugs/USER1.md) were measured in the same way, at a load average of about 35.
The second column again includes other changes of the library and the servers. `bench fs` uses no mount, so its loss comes from those or from the load.

| Workload | Before | After |
|---|---|---|
| `tar x` of 846 entries | 4.65 (4.29-5.89) | 5.06 (3.71-7.01) |
| `ls -lR` | 1.24 (1.21-1.35) | 1.17 (1.14-1.48) |
| `bench fs --clients 32`, updates in its first second | 34,500 (33,500-36,300) | 27,000 (22,000-27,500) |

In single runs at a load average above 100, racing appends and truncations made about a third as many rounds, and concurrent `msync` calls of 2,048 shared pages half as many.
