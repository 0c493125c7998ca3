# ADM4: a running backup failed at its cut after a move of the only manager

**Found by** an independent model-run test of the operator's tools.

**How it showed.** It copied everything, and then found no manager.

**Cause.** It kept the managers' addresses from its start.

**Fix.** While no known manager answers, it asks the replicas for theirs once per second.

**Cost.** None.

**Test.** `test_running_backup_follows_a_move_of_the_only_manager`.
