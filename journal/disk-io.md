# Submitting log writes

## Problem

Every durable commit waits for one synced direct write. The event loop must not wait with it: when one disk stalls, its replica must
keep answering, so that the other two can commit.

## Options

4 KiB with `O_DIRECT` and `RWF_DSYNC` over a prewritten file, one write in flight. ext4 without a journal on virtio, in an
otherwise idle 32-core virtual machine; ranges of three runs of 5,000 writes. Process CPU omits the kernel's workqueue threads.
`sync_cost` repeats the first three rows.

| Method | p50, µs | p99, µs | Process CPU, µs | Loop CPU, µs |
|---|---|---|---|---|
| Blocking call on the loop (not allowed) | 101-136 | 178-276 | 38-54 | 38-54 |
| Worker thread and eventfd | 206-211 | 346-388 | 106-111 | 27-31 |
| io_uring | 129-151 | 268-283 | 29-34 | 29-34 |
| io_uring, `DEFER_TASKRUN` | 103-179 | 219-311 | 24-41 | 24-41 |
| io_uring, `IOSQE_ASYNC` | 166-218 | 276-418 | 56-73 | 26-35 |

io_uring needs a third of the thread's CPU time and is 60 µs faster, because it saves two wake-ups. `DEFER_TASKRUN` is within the noise and
ties the ring to one thread.

## io_uring can block

The assumption that submission never waits for the disk was wrong. The test: a file system on a loop device whose backing file
system is frozen for 3 s, and one submission every 100 ms.

| File system | Longest `io_uring_enter`, ms |
|---|---|
| ext4 with a journal | 2,440-2,960 |
| ext4 with a journal, `IOSQE_ASYNC` | 0.2 |
| ext4 with a journal, mounted with `lazytime` | 0.4 |
| ext4 without a journal | 0.4 |
| XFS | 0.2 |

`lazytime` identifies the cause: the update of the modification time waits for the journal. So `WriteRing` submits inline on the last three,
and with `IOSQE_ASYNC` on everything else. Mounting ext4 with `lazytime` therefore saves about 60 µs per sync.

## Other decisions

- Reads, unsynced writes, appends and directory syncs stay on worker threads. They are large or rare.
- Docker's default seccomp profile prohibits io_uring. There the log writes use the threads too, with a warning.
- The kernel frees a killed process's ring in the background, so a write could land after a new process had read the log. The ring
  therefore holds the locked directory descriptor, and a new process waits up to 2 s for the lock.
- Creating and closing a file happen on a worker; the last close of a removed file frees its blocks. Opening, renaming, removing and listing
  are synchronous in the `Disk` interface, and can still block the loop on a stalled journal.
