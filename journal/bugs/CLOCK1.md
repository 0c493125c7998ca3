# CLOCK1: the correction of a slow wall clock counted twice in start times

**Found by** an independent model-run review of the fixes of the transaction protocol.

**How it showed.** It has not been shown on real processes.

**Cause.** `StartTimeClock` adds an offset that only grows to the wall clock.

**Fix.** The wall clock is read only once. That was first reverted, because `HotWordOverloadTest.LatencyIsNormalLongBeforeTheBacklogExpires` then failed.
Its recovery took 0.88 to 0.92 s of the allowed 1 s, and 1.19 s in one of six runs with slightly different rates. An overloaded queue now prefers the arrivals of
the last 250 ms in place of 500 ms. The recovery then took 0.37 to 0.47 s in six of eight such runs. In the other two, an operation that started after 1.1 or 1.3 s took
20 or 21 ms, just above the test's 20 ms, with no backlog left. That fits ordinary queueing at half of the capacity, so the test can still fail after a change of the schedule.

**Cost.** None seen in the goodput of those runs.

**Test.** `StartTimeClockTest.CorrectionOfASlowWallClockDoesNotCountTwice`.
