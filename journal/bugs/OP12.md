# OP12: a node with a full disk counted as available

**Found by** an independent model-run test of the operator's commands.

**Symptom.** `status` said `degraded` and `/ready` was 200 while every update of a node failed.

**Cause.** Availability ignored the state of the disks.

**Fix.** A node is available only if its primary and a majority are current, which a replica with a full disk is not.

**Cost.** None.

**Test.** `CurrentReplicaTest.NodeWithAFullDiskIsUnavailable`.
