# DX6, DX10, DX12: a replica needs more address space than documented (open)

**Found by** an independent model-run test of the storage and its limits. Each needs `ulimit -v`, at the node's size plus 768 MiB.

| Bug | How it showed | Cause | Fix to try |
|---|---|---|---|
| DX6 | Eight writers of 32 MiB aborted a primary and its successor. | The reserve ignores the buffers, the queued requests and the retained bytes. | Lower those limits to what the address space allows. |
| DX10 | After `enlarge`, a start needed both sizes until the next checkpoint. | The replay repeats the growth, which maps the new size before it releases the old. | Map the configured size once, before the replay. |
| DX12 | A replica that had crashed under load aborted at every start. | The replay keeps the writes to unloaded chunks on the heap, beside the log's cache. | Keep them in the image's own mapping. |

**State.** No fix was built. [DX5](DX5.md) bounds the replayed writes at 512 MiB, and DX12's first case then starts, with a peak of 546 MiB above the node's size. Its second case, 507 MiB of log without zeros, was not run again.

**Tests.** `test_large_updates_fit_the_documented_address_space` and `test_start_after_an_enlargement_needs_only_the_new_size`, both expected failures. DX12 has none.
