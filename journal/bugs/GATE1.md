# GATE1: open votes with aligned add items delayed the failover of a silent primary by up to 3 s

**Found by** an independent model-run check of the fixes of [FLOW1](FLOW1.md) and [TRACE1](TRACE1.md), which caused it.

**How it showed.** With 32 open votes of 8,000 aligned add items each, a paused primary stopped its node for 2.9 s. Before those fixes it was 0.4 s.

**Cause.** The primary announces the time for all open votes, and counted each integer as an overlapping one.

**Fix.** A vote whose integers are all aligned counts an eighth of that time. The same outage then took 0.50 and 0.49 s.

**Cost.** None. Large or unaligned open votes still delay that failover, by up to 3 s.

**Test.** `OpenVoteBacklogTest.AlignedIntegersExtendTheFollowerTimeoutLittle`.
