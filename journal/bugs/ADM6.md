# ADM6: `status` was healthy after a failed move of a manager had taken effect

**Found by** an independent model-run test of the operator's tools.

**How it showed.** `replace --manager` timed out on a stalled disk, and the operator started the old manager again. The others had stored the move and refused it, so the next crash of a manager stopped all failovers.

**Cause.** `status` looked only for the file's addresses among the leader's lagging managers, and the command's error did not say that its outcome was open.

**Fix.** `status` reports every lagging manager. The error says that the move may still be approved, and to repeat the command.

**Cost.** None.

**Test.** `HealthTest.LaggingManagerThatTheFileLacksIsAProblem`.
