# DX6, DX10, DX12: a replica needed more address space than documented (DX6 partly open)

**Found by** an independent model-run test of the storage and its limits. Each needs `ulimit -v`, at the node's size plus 768 MiB.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| DX6 | Eight writers of 32 MiB aborted a primary and its successor. | The reserve ignored the buffers, the queued requests, the unused capacity of large buffers, and stacks of 8 MiB. | Under a limit, `apply_address_space_limit` lowers those bounds. Large buffers grow in smaller steps. |
| DX10 | After `enlarge`, a start needed both sizes until the next checkpoint. | The replay repeats the growth, which maps the new size before it releases the old. | The first mapping has the size from the stored membership. |
| DX12 | A replica that had crashed under load aborted at every start. | The replay keeps the writes to unloaded chunks on the heap, beside the log's cache. | Under a limit, the cache has 32 MiB. Beyond 64 MiB of such writes, each loads its chunk, and a replay waits for that. |

The peaks above the node's size, in MiB, in single runs of 15 s:

| Updates of 32 MiB | Replicas | Primary | Followers | Restart |
|---|---|---|---|---|
| 32 writers, and a follower paused for 3 s | 3 | 315 | 206 | 206 |
| 8 writers | 7 | 348 | 229 | 267 |
| 8 writers with masks on two nodes, and a follower paused for 3 s | 3 | 650 | 482 | 480 |
| 8 writers with masks on two nodes | 7 | 976 | 761 | 392 |

**What remains.** A primary copies each batch into the send queue of every follower, and a masked vote has 64 MiB. More than three replicas can therefore still exceed the reserve. The links would have to share the batch; that was not built.

**Cost.** Only under a limit. Concurrent large requests wait or are retried sooner, a restart reads a long log twice, and it may load chunks before it serves.

**Tests.** `test_address_space.py` and `DeferredWritesTest.ReplayLoadsChunksBeyondTheLimit`. `test_masked_updates_of_seven_replicas_fit_the_documented_address_space` is expected to fail.
