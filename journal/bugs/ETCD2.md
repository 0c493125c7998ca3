# ETCD2: on etcd, a cut-off standby took the leadership from a leader with more replicas

**Found by** an independent model-run test of the managers. It is a regression of the fix of [REDO1](REDO1.md), and was never released.

**How it showed.** The leader had all three replicas of node 0. Two replicas of node 1 had crashed, and the third was cut off together with a standby, which still reached etcd.
The leadership alternated about every 10 s, and a failover of node 0 took 11.4 s instead of 0.02 s.

**Cause.** One leaderless replica deposed any leader with at most half of the replicas. The standby never checked whether it could serve more than the leader.

**Fix.** An isolated leader stores the number of nodes of which a majority is attached. A standby reads the address in the `Registration` of each leaderless replica, keeps it for 10 s, and counts nodes in the same way.
It takes over if its count is higher, or if the leader's is 0. No message changes. The failover above takes 0.02 s, and 0.03 s in a partition into equal halves (one run each).

**Rejected without being built.** With a count of replicas, minorities of four nodes would depose the leader of one complete node for as long as the partition lasts.
With takeovers only from a leader that has no node, one node beside a cut-off leader would bring REDO1 back for all others.

**Cost.** With equal counts above 0 the leader stays, and the nodes on the standby's side have no failovers, as before the fix of REDO1. The standby does not count replicas that reach both managers.
While a leader is isolated and a replica finds none, each standby also decodes the state that it reads; this was not measured.

**Test.** `PartitionedLeaderTest`. Three of its four cases fail without the fix; the fourth checks that the leader updates its count.
