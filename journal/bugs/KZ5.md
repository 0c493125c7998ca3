# KZ5: after the graceful stop of a replicated node, bytes of other nodes were unreadable

**Found by** an independent model-run test of the fix of [BX3](BX3.md).

**How it showed.** After `down --node 0` under early updates of two nodes, reads of the running nodes time out until node 0 returns, in 8 of 16 trials.

**Cause.** An exiting follower disconnects before it syncs. The primary then has no quorum for its last records, and its final watermark is below the points that other nodes hold.

**Fix.** An exiting follower says so in its acknowledgments, and stays for at most `disk_stall_timeout`. The primary sends it no further batch, and closes the connection once every record that may have counted on it is persisted.

**Rejected.** An order from the manager: it may hear of the primary's stop last, and a node of two replicas does not ask it.

**Cost.** A follower's stop takes one sync of a majority longer. If that needs over 500 ms, the last points still wait for the restart.

**Test.** `OutageBoundsTest.GracefulStopOfAllReplicasLeavesTheBytesOfOtherNodesReadable` and `GracefulStopOfTheFollowersLeavesTheBytesOfOtherNodesReadable`.
