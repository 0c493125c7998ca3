# LIB2: a restore into a cluster from which the backup descends could not start

**Found by** an independent model-run test of the fixes of the clients and of restores.

**How it showed.** After restores from A to B and back into A's `cluster.toml`, all replicas but one were refused. A sole replica served, and was refused at its next start.

**Cause.** The backup still held A's first [restore marker](OP9.md), with another backup's id.

**Fix.** `restore` refuses such a target before it writes, as it refuses the cluster that was backed up. Its old clients would not be refused either.

**Cost.** That restore needs a new `init --for-restore`, as the manual prescribes.

**Test.** `test_restore_refuses_a_cluster_from_which_the_backup_descends`.
