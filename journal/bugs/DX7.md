# DX7: after timeouts, each prepare listed all of its client's unresolved attempts

**Found by** an independent model-run test of storage and memory bounds.

**How it showed.** 20,000 writes of 8 bytes during an outage made a primary grow by 1 GiB, and log 40 MiB.

**Cause.** The confirmation in each prepare had every attempt in resolution, and the admission counted only its encoded size.

**Fix.** A prepare lists at most 16, and confirms nothing after the next one. The admission counts the decoded list. The growth is now 47 MiB.

**Cost.** With more unresolved attempts, outcomes are confirmed only after every 16 KiB, or 250 ms.

**Test.** `OutageBoundsTest.RecordsDoNotRepeatEveryUnresolvedAttempt`.
