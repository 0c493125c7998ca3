# LOCK3: an added node that never started made the restarts of other nodes wait

**Found by** an independent model-run test of the fix of [WIT2](WIT2.md).

**How it showed.** After `add-nodes --no-start` and a change of the leading manager, a restarted node waited for the added one.

**Cause.** Only the leader that had added a node knew that the lack of a failure entry meant that it had never served.

**Fix.** The managers pass the range of such nodes on in their heartbeats. A new leader keeps it if a majority of its voters has kept running with a merged state.

**What no fix can decide.** After a majority of the managers has restarted, the wait stays. In one run the node never starts. In another it starts and commits an update
with node 0, and the managers and node 0 return to a snapshot from before that start. Their disks are identical, and only the second run must wait.
The wait also stays if a minority has kept running, and on etcd after any change of the leader; nothing was tried for these.

**Cost.** 8 bytes per heartbeat.

**Test.** `NextLeaderDoesNotWaitForAnAddedNodeThatNeverStarted`. `RestartedManagersDoNotWaitForAnAddedNodeThatNeverStarted` failed in 0.4.0.

**Outcome.** Fixed after 0.4.0: a node is only planned until its replicas have connected, so the first run has no added node. The range in the heartbeats is gone. `LostStoreTest.RestartDoesNotWaitForAPlannedNodeThatTheFileLists` covers etcd and an empty state. See [membership-without-overrides.md](../membership-without-overrides.md).
