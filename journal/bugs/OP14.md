# OP14: after the loss of one node, bytes of the others could never be read

Found by an independent model-run test of the operator's commands.

**Symptom.** Every copy of a node was lost under load. Locks and dependencies on the other nodes waited for it for ever.
`force-recovery` refused, and `backup` needs every node.

**Cause.** Waiting is right for a node that may return, and no command could say that it will not.

**Fix.** `format --lost` prepares empty directories for a node that has served, and `force-recovery --lost` elects one of them. The
failure entry then loses all the node's points, and the other nodes resolve as after any forced recovery. Both options are explicit,
and the manager refuses unless every replica runs and is blank, so neither a plain forced recovery nor an absent disk turns a node
into zeros.

**Cost.** None otherwise.

**Tests.** `ForcedDependencyTest.OperatorCanReleaseTheLocksThatAwaitALostNode`, `test_declaring_a_node_lost_releases_the_other_nodes`.
