# PD5: without a leading manager, a partitioned node counted as available

**Found by** an independent model-run test of deployment and monitoring.

**How it showed.** With the three hosts cut off from each other, every read timed out while `/ready` was 200 and `status` said `3/3 nodes available`.

**Cause.** `derive_node_status` counted each voter, also a follower without contact with the primary.

**Fix.** It counts the current primary, and the followers of its ballot that are in contact with it, as the leader does.

**Cost.** None.

**Test.** `test_partitioned_node_without_a_manager_is_unavailable`.
