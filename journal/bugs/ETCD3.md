# ETCD3: on etcd, a replaced leader that keeps half of the nodes stays the leader (open)

**Found by** an independent model-run check of the fix of [ETCD2](ETCD2.md). That fix reopened this part of [REDO1](REDO1.md).

**How it showed.** In a partition into equal halves, the unreachable leader was replaced and left running. 62 s after the repair, the other half still had no failover.

**Cause.** That half no longer connects to the old address, and a standby takes over only with more nodes than the leader.

**Fix.** None was tried. The leader could store its address in etcd, and a standby that has it in `former_addresses` could take over at once.

**Test.** `ReplacementTakesOverFromTheLeaderThatItReplaces`, an expected failure.
