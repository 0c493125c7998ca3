# FX13: a pool that was listed as closed still allocated

**Found by** an independent model-run test of the file-system library.

**How it showed.** After a killed `fs pool remove`, a client allocated and published 1 MiB in the closed pool.

**Cause.** The first step of the removal set the state, but allocations compare only the tags that later steps clear.

**Fix.** The first step sets the new state `closing`. The pool is `closed` once all tags are cleared.

**Cost.** One more update for each removal.

**Test.** `PoolFaultTest.APoolThatIsReportedAsClosedAllocatesNothing`.
