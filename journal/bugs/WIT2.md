# WIT2: old disks served if their snapshot was older than a node's first start

**Found by** an independent model-run test of the fixes for old disks and removed files.

**How it showed.** A host with the manager and node 0 returned to before `add-nodes`. Node 0 served old bytes while the added node was late. With a snapshot from before its own first start, it served zeros while a manager was late.

**Cause.** The fix of [KB7b](KB7b-REC7.md) took the list of witnesses from the reverted state, and a first start waited for no manager.

**Fix.** A restart waits for every node that this leader did not add, and for those that only its `cluster.toml` lists. A first start also waits for every manager whose state is not merged.

**Cost.** A new cluster serves only once all its managers have started. A node that was added but never started can make restarts wait too: [LOCK3](LOCK3.md).

**Test.** `OldDiskTest.EmptiedManagerWaitsForAPeerOfWhichItHasNoRecord`, `OldDiskTest.RestartWaitsForAPeerThatOnlyTheClusterFileLists` and `ManagerWitnessTest.RepeatedFirstStartWaitsForTheLastManager`.
