# PX7: a burst of large writes made a primary close its followers

**Found by** an independent model-run test of the proxy.

**How it showed.** With `max_buffer_bytes = "64MiB"` and 128 clients that wrote 2 MiB each, the node failed over repeatedly.

**Cause.** A paused connection still holds what has already arrived of its request, so many clients together exceed the quarter of the limit that input may use.
At the limit the largest connections were closed, and those are the followers.

**Fix.** While accepted connections hold more than that quarter, they are closed first. Their clients reconnect and retry.

While that quarter is full, a direct connection without a reservation reads 4 KiB at a time and takes no cached buffer, so it holds little when it pauses.

**What remains.** A stream through a proxy receives its window of 1 MiB before it can pause. A smaller first window would cost each large message a round trip, and was not tried.

**Cost.** More system calls for small requests while the quarter is full; not measured.

**Tests.** `ClosesAClientBeforeALargerOutgoingConnectionAtTheMemoryLimit` and `BurstOfLargeRequestsClosesNoClient` of `EchoTest`.
Expected to fail: `StreamMemoryTest.BurstOfLargeRequestsClosesNoStream`.
