# OW3: a sole replica on a full disk gave up its repair at a stop, and `down` reported success

**Found by** an independent model-run test of the operator's tools.

**How it showed.** The extents were damaged and the disk was full. `status` named only the full disk, the replica exited 10 s after SIGTERM, and the node no longer started.

**Cause.** A stop ended after 10 s without progress, also if memory held the only copy.

**Fix.** A sole replica that has found damage does not exit until the repair has ended. `down` waits for it, and `status` names the repair beside the disk's problem.

**Cost.** If that disk never recovers, only `down --kill` ends the replica. `down` still does not learn the exit code of a server that stops for another reason.

**Test.** `DamageTest.SoleReplicaDoesNotExitWhileAFullDiskBlocksItsRepair`.
