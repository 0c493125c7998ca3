# LX6: early calls that nobody had awaited took quadratic time

**Found by** an independent model-run review of the core, and shown on real processes.

**How it showed.** 40,000 early calls of the packed C interface took 12 s of CPU time.

**Cause.** Each early result scanned the list of unreceived futures.

**Fix.** The list is pruned only when it has doubled. The same calls take 0.6 s.

**Cost.** None.

**Test.** `PackedCallTest.UnawaitedEarlyCallsHaveLinearCost`.
