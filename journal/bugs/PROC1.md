# PROC1: `up` failed on the middle hosts of a sequential start

**Found by** an independent model-run test of the operator's procedures.

**How it showed.** After a full stop of six hosts, `up` exited with 1 on three of them, and named `force-recovery`. 0.3.0 did not.

**Cause.** `up` exempted only a first start from the wait for other nodes. A restarted node waits for absent witnesses too.

**Fix.** `up` does not wait for a node that waits for a witness while a manager, or a replica of an unavailable node, is down. A detected old disk still fails the command.

**Cost.** `up` succeeds in that state although the node does not serve yet.

**Test.** `test_up_succeeds_while_a_restarted_node_waits_for_a_stopped_node`.
