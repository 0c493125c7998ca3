# RZ1: without etcd, a node waited after its new primary had lost its manager link

**Found by** an independent model-run review of the fault tests, in simulation. The test of this case had been moved to etcd.

**How it showed.** In an idle cluster of two nodes, a primary was killed and restarted, and its successor lost its link to the manager just after the promotion.
The node stayed unavailable until that link returned, although two of its replicas reached the manager and the other node had three voters. 0.5.0 replaced the successor. Nothing is lost.

**Cause.** The leader announced a round to all nodes only if the restarted replica's node had a known primary and no quorum. The successor's stale report made a quorum,
so the other node got the round only with its periodic reports, within 1 s. The election was repeated after 500 ms. That fenced the last voter, and the restarted replica could no longer catch up.

**Fix.** The leader also announces the round if the proof is still missing after 20 ms.

**Cost.** One more report of each replica in that case.

**Test.** `NewPrimaryTest.NewPrimaryThatLosesItsManagerLinkIsReplaced/1`.
