# TEST1: two concurrent tests chose the same ports

**Found by** the continuous-integration job.

**How it showed.** `test_backup_restores_every_byte` failed once: five servers of the restored cluster got `Address already in use`.

**Cause.** `restore --dir` chooses free ports and exits. The harness reserved a cluster's ports only after `up` had returned, so another test's `up` could choose them meanwhile. Every test that restores had that window.

**Fix.** The harness reserves the ports of every cluster file of the test after each command. The time between the command's exit and the reservation remains; a collision also needs two random ranges among 27,000 ports to overlap.

**Cost.** None; the product is unchanged.

**Test.** `test_ports_of_a_restored_cluster_are_reserved_before_its_start`.
