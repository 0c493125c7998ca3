# SPILL1: a full node's inodes and blocks could go to a stopped node

**Found by** an independent model-run test of the free-space search.

**How it showed.** Node 0 had no free inode, node 1 was stopped, and node 2 was empty. Three of six new mounts gave `EIO` for each create in a directory of node 0.

**Cause.** `FreeSpace::take_on_substitute` drew any node without a hint that it is full, and kept it for 10 s. Only the placement of a directory probed its node.

**Fix.** An attempt with a substitute, and the search of its bitmaps, give up after 1 s, as for [FX12](FX12.md). For the next minute, the client probes each substitute before it uses it.
A probe of each new substitute would add an exchange to every new client's first create, and would not help once the substitute stops later.

**Cost.** One call waits for 1 s, and for 250 ms at each stopped node that it draws. If the substitute is paused and may have received the update, that one call still gives `EINPROGRESS`.

**Tests.** `FullClusterTest.AFullNodeIsLeftWhileItsSubstituteIsStopped`, `FullClusterTest.NewClientsFindTheOnlyServingNodeWithSpace`.
