# OPER3: on etcd, a replaced manager that returned could lead, and all failovers stopped

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A replaced host booted again. Its manager later won the leadership, and no replica knew its address.

**Cause.** With several managers on etcd, nothing recorded a replaced address.

**Fix.** `replace` has the leader store that address in the membership, and writes it into the file, from which a later leader stores it. A manager that finds its own address there exits.
If no manager led during `replace`, and the old one wins before any with the new file, it still leads until it is stopped.

An independent model-run test of this fix found that a command that could not write the file had already retired the manager (BACK2), and that an older file could drop a running manager (BACK3).
The command now writes the file first, and refuses one that lists a replaced manager.

**Cost.** The old manager learns of this only by winning once, which leaves the cluster without a leader for another 1.5 s.

**Test.** `test_a_replaced_manager_exits_instead_of_leading` and `test_only_a_saved_move_makes_a_manager_a_former_one`.
