# CZ5: a replica's own delayed registration superseded it

**Found by** an independent model-run test of the core, on real processes. It is a regression of [PD13](PD13.md).

**How it showed.** Replicas started during a partition of 8 s. Seconds after they were admitted, the primary stepped down because of "a later process", and a node with two running voters waited.

**Cause.** TCP delivered a registration from an abandoned connection. It had no generation yet, so the manager took it for a new process.

**Fix.** A generation contains the random id of its process, whose earlier registrations therefore get no new one. A registration without a generation displaces an attached process only after a round trip, which also excludes those of dead processes.

**Cost.** That round trip, when a replica restarts before its former connection has closed.

**Test.** `DelayedRegistrationTest`.
