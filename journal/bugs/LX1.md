# LX1: a kill after a pause undid early results that were as old as the pause

**Found by** an independent model-run test of the leads from a review of the core.

**How it showed.** After `SIGSTOP` and, 2 s later, `SIGKILL` of a sole replica, the notices named results that were 2 s old. The same happened if all three replicas were paused and killed, or lost power.

**Cause.** A log has one write in flight. An early result left while its record waited in the process for the next frame, and a paused process starts no write.

**Fix.** The reply to an early request leaves only once a majority has synced or [submitted](../../docs/file-formats.md#tail-file) its records. A worker thread writes them to `log.tail` through the page cache, which outlasts a kill.
It then starts an `fdatasync` through Linux AIO, which a kernel work queue runs while the process is stopped.
Each point of another node in its vector comes from such a reply, or from the vote of a durable request. A node ages the latter kind, so the result is [withheld](LZ2.md).

| Rejected design | Problem |
|---|---|
| Reply once the record's frame is submitted | Under load, every vote and its locks wait for the previous sync. On ext4 the write also goes to an io_uring worker, which stops with the process. |
| Only the page cache | It covers a kill, but not a pause and then a power loss. |
| Direct AIO writes with `RWF_DSYNC` | They need a prewritten file, and each batch costs a write of the disk. Small entries in the page cache share one. |

**Cost.** `bench kv` on two nodes, on ext4 without a journal. Two alternating runs at a load average near 90, so the figures are rough.

| Load | Replicas | Before | After |
|---|---|---|---|
| Early, one client: p50, µs | 1 | 37, 40 | 111, 123 |
| | 3 | 116, 139 | 307, 359 |
| Early, 64 in flight: updates/s | 1 | 59,800, 66,900 | 40,000, 47,900 |
| | 3 | 55,600, 56,500 | 35,200, 38,800 |
| Durable, one client: p50, µs | 3 | 327, 339 | 375, 411 |

Durable updates never write the file; their differences are within the noise of the shared disk.
The exit of a replica that has used AIO took 100 ms in place of 2 to 7 ms, since the kernel waits for RCU grace periods before it closes the sockets. The proxies report the exit without waiting for that, so the next commit takes 9 ms. Without a proxy it takes 88 ms in place of 5 ms.
A second process that shares the address space could take over that wait; it was not built.
An early result can wait for the previous write of its page of `log.tail`, and on FUSE for the whole previous sync. Early lock waiters are then several times slower on a slow disk.

**Tests.** `verification/submission.pml`, `PausedReplicaTest`, `LogTailTest` and `test_paused_replicas.py`. On ext4 on a loop device, whose image was copied during the pause in place of a power loss, 4 of 6 trials undid a result before the fix, and 0 of 6 after it.
