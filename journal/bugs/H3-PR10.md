# H3, PR10: a client whose wall clock was ahead never committed on a contended word

Found by independent model-run tests of recorded histories and of the protocol.

**Symptom.** With its clock 15 s ahead, every compare loop of a client timed out, while the others committed thousands of times.

**Cause.** Queues serve the lowest start time, which was the client's own wall time.

**Fix.** Start times come from a logical clock. A node tells the highest start time that it has seen to each client that is more
than 10 ms behind, and that client adds the difference to its wall clock. Ageing the waiters at each node was rejected: deadlock
avoidance needs one order on all nodes.

The first version followed forward steps of the wall clock, so the correction of a slow clock counted twice and spread to all
clients. The wall clock is now read only once (`StartTimeClockTest`).

**Cost.** Nine more bytes in a reply that leaves over 10 ms after its client's last request, on a busy node. Not measured.

**Test.** `CompareLoopTest.ClientWhoseWallClockIsAheadGetsItsShare`.
