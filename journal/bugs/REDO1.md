# REDO1: on etcd, a leader that no replica reached kept the leadership

**Found by** an independent model-run test of the operator's procedures.

**How it showed.** The leader's host was cut off from the other hosts, but not from etcd. No standby took over. After `replace --manager` the replicas no longer knew its address, so a node had no primary 65 s after the repair of the network.

**Cause.** A leader renewed its leadership whether or not replicas reached it, and a standby looked only at those writes.

**Fix.** A leader that has led for 10 s records in etcd whether at most half of the replicas are attached. A replica that has tried every manager says so in its hello. A standby takes over only if both hold. [ETCD2](ETCD2.md), a regression of this fix, added a comparison of the nodes that each manager can serve.
Either alone would move the leadership without end: the first while the replicas are stopped, the second while one replica is cut off.
A manager whose file lists no other one used to take the leadership back at once; after it has been deposed, it now waits like any standby.

**Cost.** The takeover waits until the leader's sessions have timed out (5 to 7.5 s). The leadership can move every 10 s until a leader has a majority of the replicas of some node. While a replica finds no leader, each standby reads the whole state up to four times a second.

**Test.** `test_a_standby_replaces_a_leader_that_no_replica_reaches`, `IsolatedLeaderTest`.
