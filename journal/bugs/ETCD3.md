# ETCD3: on etcd, a replaced leader that kept half of the nodes stayed the leader

**Found by** an independent model-run check of the fix of [ETCD2](ETCD2.md). That fix reopened this part of [REDO1](REDO1.md).

**How it showed.** In a partition into equal halves, the unreachable leader was replaced and left running. 62 s after the repair, the other half still had no failover.

**Cause.** That half no longer connects to the old address, and a standby takes over only with more nodes than the leader.

**Fix.** The leader stores its address in etcd. A standby whose file has it in `former_addresses` takes over at the first request of a replica. A request now also outlasts a takeover that has lost against the leader's renewal.

**Cost.** None.

**Test.** `ReplacementTakesOverFromTheLeaderThatItReplaces`.
