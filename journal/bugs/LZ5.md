# LZ5: the first fix of LX1 kept a dead coordinator's locks while another participant's disk was frozen

**Found by** an independent model-run test of the fix of [LX1](LX1.md), before its release.

**How it showed.** With one node's file system frozen or full, a killed client's locks on a healthy node stayed until that ended.

**Cause.** A vote counted in a resolution only once it was submitted, which needs a write.

**Fix.** A resolution needs the votes only in memory on a majority, as before. The points of its decision do not count as submitted, so [no early result](LZ2.md) depends on them.

**Cost.** An early result that conflicts with such a commit has durable latency.

**Failed attempt.** Aging the points in the decision itself made the lock's waiters wait for a sync.

**Test.** `PausedReplicaTest.ResolutionNeedsNoSubmissionAndGivesNoEarlyResult`.
