# LATE3: a manager that moved in a stopped cluster still got a former address

**Found by** an independent model-run test of the membership fixes.

**How it showed.** The only manager exited at every start. One of three was excluded while `status` was healthy.

**Cause.** The fix of [MGR3](MGR3.md) raised the port only if no server answered, and a move in a running cluster could lower it.

**Fix.** Every move raises the port.

**Cost.** Each move of a manager uses a further port.

**Test.** `test_move_in_a_stopped_cluster_avoids_the_former_addresses`.
