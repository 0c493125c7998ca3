# FX12: a stale cache made operations wait for an unrelated node

**Found by** an independent model-run test of the file-system library.

**How it showed.** A directory was removed from node 1 and created again on node 2. With node 1 stopped, every lookup of a client that had cached it timed out.

**Cause.** Only an answer corrects a cached guess, and the guess led to a node that gave none. Updates had the same fault.

**Fix.** An attempt that has several nodes, or that follows a cached binding, is sent for 1 s or a quarter of the timeout. If it has certainly not committed by then, the client evicts what it compared, and starts again with the full timeout.

An update that a paused node may have received keeps an unknown outcome until that node answers. It then gives `EINPROGRESS`, and the eviction helps only the next call.

**Cost.** Such a call takes up to 2 s. Any operation on several nodes that takes over 1 s repeats its reads once.

**Test.** `StaleCacheOutageTest`.
