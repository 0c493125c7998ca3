# SIM6: a stopping replica exited while its successor reconnected to the manager

**Found by** the simulator.

**How it showed.** Seed 91072853 of commit 76ff72a ended with `stop_without_successor`. The successor served 87 ms after the exit.

**Cause.** That of [STOP1](STOP1.md). The successor replaced its direct connections before it had received its failure entry, so the manager saw no majority that stayed.

**Fix.** That of STOP1.

**Cost.** That of STOP1.

**Test.** `GracefulStopTest.FormerPrimaryWaitsWhileItsSuccessorReconnects`.
