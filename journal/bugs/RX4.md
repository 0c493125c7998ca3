# RX4: an emptied manager made a planned node a member

**Found by** an independent model-run test of elections, restarts and membership, on real processes.

**How it showed.** Two planned replicas reached an emptied manager first. Node 0 then waited for their node for good.

**Cause.** Their answers had the nodes of their file, and counted as a first start.

**Fix.** An answer without a stored membership counts only from node 0, which is never planned.

**Cost.** A new cluster has no leader until a majority of node 0 runs.

**Test.** `LostStoreTest.PlannedReplicasConfirmNoEmptiedManager`.
