# REP18, CORE6: a stopping standby took the leader's majority away too early

**Found by** an independent model-run test of replication, and another of the core.

**Symptom.** REP18: the last persisted LSNs were never stored, so old disks went undetected. CORE6: the election of a
hand-over on the same host never finished.

**Cause.** A standby exited after 100 ms unless the leader was stopping too.

**Fix.** It asks the leader to poll the replicas and to store their LSNs, and exits once the answer shows that no node
needs a manager.

**Cost.** A standby's stop can take as long as a leader's: up to 10 s without progress.

**Test.** `ManagerWitnessTest.StandbysThatStopFirstStoreTheLastPersistedLsn`,
`ManagerWitnessTest.StandbyThatStopsWithAPrimaryCompletesTheElection`.
