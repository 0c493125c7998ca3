# SIM1: a stopping primary exited before its successor served

**Found by** the simulator, in 1 of 30,000 seeds.

**Symptom.** Seed 9126899 ended with `stop_without_successor`. [The unreleased commit](../unreleased-work.md) recorded the same symptom.

**Cause.** The leader sent `HandOver` while one of its writes hung in an outage of the store. The write failed, so it stopped leading before it had stored a
ballot. The replica, which no longer served, saw no reason to wait for the next leader.

**Fix.** As for [KB21](KB21.md), the primary serves until the ballot is stored. It waits for the next leader before and after
it has resigned.

**Cost.** A graceful stop of a primary takes 10 ms longer, one report interval.

**Test.** `ElectionLivenessTest.StoppingPrimaryServesUntilTheNextBallotIsStored`, and that seed in `SimulationTest`.
