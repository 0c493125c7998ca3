# SIM2: a client kept its data-loss errors after the operator had accepted the loss

**Found by** the simulator's new profile of forced recoveries.

**How it showed.** The manager's host had lost power. The node served again, but one client's minitransactions kept failing.

**Cause.** They failed before any message was sent, so nothing made the client notice its dead subscription until the keepalive expired.

**Fix.** A data-loss error probes the manager.

**Cost.** At most one probe in flight per client.

**Test.** `ForcedDependencyTest.ClientLearnsOfTheAcceptanceAfterItsManagerLostPower`.
