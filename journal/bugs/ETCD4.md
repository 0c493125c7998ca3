# ETCD4: on etcd, the side of a partition without the leader has no failovers (open)

**Found by** a review of the documented limits against the promises.

**How it shows.** Two managers reach etcd, and each reaches the replicas of one node. The standby's node loses its primary, and elects none until the leader stops.

**Cause.** One manager leads all nodes, and a standby takes over only if it reaches [more nodes](ETCD2.md) than the leader. A standby relays a replica only if it reaches the leader itself.

**Not built.** Alternating leaders, which would interrupt the elections of both sides, or one leader per node.

**Test.** `ElectionLivenessTest.NodeThatReachesOnlyAStandbyOnEtcdFailsOver` expects the failure.
