# OZ8: `down` killed a sole replica during its repair from memory

**Found by** an independent model-run test of the operator's tools.

**How it showed.** The checkpoint of a sole replica with 2 GiB was damaged or removed. `status --check` passed during the repair. `minitx down` sent SIGKILL after 2 minutes, and the node's bytes were lost.

**Cause.** The repair kept the pauses of a background checkpoint. `down` and the systemd unit killed after a fixed time. The replica reported no problem.

**Fix.** A repair has no pauses, and one that delays a stop or an acknowledgment uses the largest steps. The replica reports it as its problem. `down` polls the replicas that
have not exited, and spares each until 30 s after its last such report. The replica's unit has no stop timeout. The replica itself still exits after 10 s without progress.

The faster repair exposed a gap in `SoleReplicaNoticesARemovalDuringARepair`: a file that was removed during the write of a confirmation went unnoticed until after the acknowledgment. The log now checks the directory then too.

**Failed attempt.** Without any pauses, a primary whose disk fails every read rewrote its checkpoint over 30 times before a follower had its copy. The pauses therefore return after a failed repair.

**Cost.** A repair competes with the log for the disk. systemd no longer ends a replica whose event loop hangs. Each confirmation checks the directory once more. In the simulated test, a repair takes 169 write times instead of 673.

**Remaining.** `down` still kills a repairing replica that answers none of its polls, as when it cannot load the credentials. The scrubber can report a chunk that the running checkpoint already rewrites, which is then written twice.

**Tests.** `test_down_waits_beyond_its_timeout_for_a_repair_from_memory`, `FileFaultTest.RepairHasNoPauses`, `DamageTest.StatusNamesARepairUntilTheFilesAreIntact`.
