# RZ1: without etcd, a node waits after its new primary has lost its manager link (open)

**Found by** an independent model-run review of the fault tests, in simulation. The test of this case had been moved to etcd.

**How it showed.** In an idle cluster of two nodes, a primary was killed and restarted, and its successor lost its link to the manager just after the promotion.
The node stayed unavailable until that link returned, although two of its replicas reached the manager and the other node had three voters. 0.5.0 replaced the successor. Nothing is lost.

**Cause, from a trace and from reading.** The leader announces a round to all nodes only if the restarted replica's node has a known primary and no quorum. The successor's stale report makes a quorum,
so the other node gets the round only with its periodic reports, within 1 s. The election is repeated after 500 ms. That fences the last voter, and the restarted replica can no longer catch up.

**Fix.** None has been tried.

**Test.** `NewPrimaryTest.NewPrimaryThatLosesItsManagerLinkIsReplaced/1` expects the failure.
