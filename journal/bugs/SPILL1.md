# SPILL1: a full node's inodes and blocks can go to a stopped node

**Found by** an independent model-run test of the free-space search.

**How it shows.** Node 0 had no free inode, node 1 was stopped, and node 2 was empty. Three of six new mounts gave `EIO` for each create in a directory of node 0.

**Cause.** `FreeSpace::take_on_substitute` draws any node without a hint that it is full, and keeps it for 10 s. Only the placement of a directory probes its node.

**Why it is open.** A probe of each new substitute adds an exchange to a new client's first create, which would then take 3.9 beside 200 full nodes, against a target of 3.
It would also not help once the substitute stops later. With three replicas, the bug needs a node without a majority.

**Test.** `FullClusterTest.AFullNodeIsLeftWhileItsSubstituteIsStopped`.
