# REP5, OP11, PLT11: a manager that could not store its state was healthy

**Found by** an independent model-run test of replication, and others of the commands and platforms.

**Symptom.** `status --check` succeeded with a failed manager disk or without etcd, and the next failover did not
happen.

**Cause.** Only the followers' stored terms were compared, and an idle only manager never wrote to etcd.

**Fix.** Each manager, the leader included, reports a failed write or one that has taken 2 s. On etcd, an only manager
renews its leadership too. A disk that fails is noticed at its next write.

**Cost.** An only manager writes to etcd every 250 ms.

**Test.** `ConsensusTest.ManagerWhoseDiskFailsIsReported`, `test_an_idle_only_manager_is_unhealthy_without_etcd`.
