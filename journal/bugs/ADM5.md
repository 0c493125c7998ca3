# ADM5: recurring disk stalls of the primary restarted a follower's copy without end

**Found by** an independent model-run test of operations.

**Symptom.** With a stall of 0.8 s every 4 s, a copy of 8 s was incomplete after 40 s and 10 hand-overs.

**Cause.** Each stall of 0.5 s caused a hand-over, and each new primary starts a copy at byte 0.

**Fix.** During a copy, a stall must last 5.5 s. With three replicas, an earlier hand-over restores no commit anyway: the majority needs the stalled disk
or the copy. Longer stalls that recur on every primary still restart it.

**Cost.** During a copy, a primary keeps a failed disk 5 s longer.

**Test.** `ElectionLivenessTest.OnlyALongStallOfThePrimaryRestartsACopy`.
