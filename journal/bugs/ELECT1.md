# ELECT1: a deposed manager refused a valid `replace`

**Found by** the simulator, in 1 of 4,000 seeds.

**Symptom.** `replace` failed with "needs the data of replica 0", although both other replicas were current.

**Cause.** The leader had been paused, and the replicas had moved to its successor. It resumed and answered before it learned of that successor.

**Fix.** The refusal follows a write to the store, which a deposed leader cannot complete. The command then tries the other managers.

**Cost.** One sync of the managers per refusal.

**Test.** `DeposedManagerTest`. The seed in `SimulationTest.DeposedManagerRefusesNoReplacement` no longer reaches that schedule.
