# SCOPE2: on etcd, `replace --manager` accepted a file from before `add-managers`, and failovers stopped

**Found by** an independent model-run test of the fix of [OPER3](OPER3.md).

**How it showed.** The command succeeded, and reported only that the replicas had not confirmed the new address. The new manager later led, no replica connected to it, and a killed primary was not replaced within 20 s.
A second move of one manager with the file from before its first move is accepted too. The running manager kept leading and failovers worked, but `status` showed no leader, and `up` failed.

**Cause.** On etcd, the command refuses only a new list that contains a former manager. Replicas that know several managers refuse a list of one.

**Fix.** `check_manager_list` runs on etcd too, for any number of managers. It refuses if a replica knows more managers than the file, or a running one that the file has never listed. It needs one replica that answers.

**Cost.** One poll of the unlisted managers per differing list.

**Test.** `test_replace_refuses_a_file_from_before_add_managers`, `test_replace_refuses_a_file_from_before_the_move_of_a_running_manager`.
