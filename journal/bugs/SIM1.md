# SIM1: a replica that stops with the leading manager exits before its successor serves (open)

**Found by** the simulator, in 1 of 30,000 seeds.

**How it showed.** Seed 9126899 ends with `stop_without_successor`. The next leader's elections had started, and no wrong answer was reported.

**Cause.** Not examined. [The unreleased commit](../unreleased-work.md) recorded the same symptom.

**Fix.** None was tried.

**Cost.** None yet.

**Test.** `ReplicaThatStopsWithTheLeadingManagerAwaitsItsSuccessor`, which tolerates only that failure.
