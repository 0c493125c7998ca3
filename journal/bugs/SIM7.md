# SIM7: a primary with a stalled disk and no successor was elected again and again

**Found by** the simulator, in 1 of 100,000 seeds (97052439 on commit 39dd193).

**How it showed.** The primary's disk stalled while one follower needed a copy, and the other needed records from that disk. The node did not serve, and used a ballot every 0.7 s.

**Cause.** A stalled read makes the primary hand over to any healthy voter. With one follower lacking a copy, the election needs the primary, whose log is the longest.

**Fix.** While a read is stalled, only voters count toward the majority that a hand-over needs. A follower cannot catch up from that disk, so the election could only promote the same replica.

**Test.** `StalledPrimaryWithoutASuccessorCausesNoLoopOfElections`.
