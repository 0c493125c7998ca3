# REP7, ST8: a replica with a full disk never exited after SIGTERM

**Found by** independent model-run tests of replication and of the storage engine.

**How it showed.** The follower still ran 40 s after the signal.

**Cause.** The timeout ended with the permission to exit. The wait for the last sync had none.

**Fix.** That wait also ends after 10 s, with exit code 1. A stopping replica also completes a repair from memory (ST1), as long as the repair advances.

**Cost.** None.

**Test.** `UnhealthyDiskTest.ReplicaWithAFullDiskExitsAfterTheStopTimeout` and `DamageTest.GracefulStopCompletesARepair`.
