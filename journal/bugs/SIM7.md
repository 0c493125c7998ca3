# SIM7: a primary with a stalled disk and no successor was elected again and again

**Found by** the simulator, in 1 of 100,000 seeds (97052439 on commit 39dd193).

**How it showed.** The primary's disk stalled while one follower needed a copy, and the other needed records from that disk. The node did not serve, and used a ballot every 0.7 s.

**Cause.** A stalled read makes the primary hand over to any healthy voter. With one follower lacking a copy, the election needs the primary, whose log is the longest.

**Fix.** While a read is stalled, a hand-over needs a follower with the whole log, or a majority of other voters. No follower can catch up from that disk, so any other election would promote the same replica.

**Failed attempt.** The first fix required a majority of followers that acknowledge records. One stalled disk then stopped a node permanently whenever a follower needed a copy, although 0.4.0 recovers from that. Seed 70928 showed it for a voter, which acknowledges nothing during a copy. The same held for a restarted follower beside a current one.

**Test.** `StalledPrimaryWithoutASuccessorCausesNoLoopOfElections`, `StalledCopyTest`.
