# KZ5: after the graceful stop of a replicated node, bytes of other nodes are unreadable (open)

**Found by** an independent model-run test of the fix of [BX3](BX3.md).

**How it shows.** After `down --node 0` under early updates of two nodes, reads of the running nodes time out until node 0 returns, in 8 of 16 trials.

**Cause.** An exiting follower disconnects before it syncs. The primary then has no quorum for its last records, and its final watermark is below the points that other nodes hold.

**Design, not built.** An exiting follower says so in its acknowledgments, and stays for at most `disk_stall_timeout`. The primary releases it at once if a majority remains without it.
An order from the manager would not do: it may hear of the primary's stop last, and a node of two replicas does not ask it.

**Test.** `OutageBoundsTest.GracefulStopOfAllReplicasLeavesTheBytesOfOtherNodesReadable` expects the failure.
