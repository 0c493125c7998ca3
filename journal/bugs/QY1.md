# QY1: a replica in a crash loop kept its node from restarting

**Found by** an independent model-run test of the fixes of the quorum rules, on real processes.

**How it showed.** An excluded replica registered and died once per second. The two others were still waiting for the poll of the clients after 40 s.

**Cause.** A regression of [WIT1](WIT1.md). Each registration discarded the poll, and started its delay again.

**Fix.** A replica that registers again leaves the polls alone if the others are a quorum.

**Cost.** A client that reaches only that replica can miss the poll, as if the replica were absent.

**Test.** `ExclusionTest.CrashLoopOfTheExcludedReplicaDelaysNoRestart`.
