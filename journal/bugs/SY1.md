# SY1: the journal position in a follower's metadata could lag without bound

**Found by** a sweep of the seeds of `JournalClusterTest.OldJournalIsDamage`.

**How it showed.** With seed 62, a journal that lacked a frame from 5 s before the crash passed as sound, and the node served without three durable updates.

**Cause.** The proxy reported its position only together with held batches. A batch that left before its sync, or was never held, left the position behind.

**Fix.** Each message that the proxy forwards is preceded by the position if that has changed.

**Cost.** One small message per forwarded one while the journal is written.

**Test.** `OldJournalIsDamage` with seeds 62 and 132, and `FollowerDelegateTest.HeartbeatReportsThePositionOfABatchThatWasNotHeld`.
