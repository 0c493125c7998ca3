# WIT2: old disks served if their snapshot was older than a node's first start

**Found by** an independent model-run test of the fixes for old disks and removed files.

**How it showed.** A host with the manager and node 0 returned to before `add-nodes`. Node 0 served old bytes while the added node was late. With a snapshot from before its own first start, it served zeros while a manager was late.

**Cause.** The fix of [KB7b](KB7b-REC7.md) took the list of witnesses from the reverted state, and a first start waited for no manager.

**Fix.** A restart waits for every node that this leader did not add, and for those that only its `cluster.toml` lists. A first start also waits for every manager whose state is not merged.

**Cost.** A new cluster serves only once all its managers have started. A node that was added but never started can make restarts wait too: [LOCK3](LOCK3.md).

**Test.** `OldDiskTest.EmptiedManagerWaitsForAPeerOfWhichItHasNoRecord`, `OldDiskTest.RestartWaitsForAPeerThatOnlyTheClusterFileLists` and `ManagerWitnessTest.RepeatedFirstStartWaitsForTheLastManager`.

## In 0.5.0: an idle client missed the poll after a power loss

**Found by** an independent model-run test of suspected losses, on real processes.

**How it showed.** All servers lost power, and started on snapshots. The node served old bytes, although a client with a proof ran and had no broken link.

**Cause.** The client noticed its half-open connection only at the next heartbeat, after up to 4 s. The poll began after 400 ms.

**Fix.** The poll waits as in [WIT1](WIT1.md). The heartbeat interval is 2 s, and a client also tries the replicas once a heartbeat is unanswered for 1 s.

**Rejected.** Keeping the interval of 4 s, which would make every restart wait 6.65 s.

**Cost.** That wait, and one heartbeat per idle client every 2 s in place of 4 s.

**Test.** `ClientWitnessPowerLossTest.IdleClientWithAHalfOpenConnectionIsAsked`.
