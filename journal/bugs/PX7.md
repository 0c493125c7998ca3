# PX7: a burst of large writes made a primary close its followers

**Found by** an independent model-run test of the proxy.

**How it showed.** With `max_buffer_bytes = "64MiB"` and 128 clients that wrote 2 MiB each, the node failed over repeatedly.

**Cause.** A paused connection still holds what has already arrived of its request, so many clients together exceed the quarter of the limit that input may use.
At the limit the largest connections were closed, and those are the followers.

**Fix.** While accepted connections hold more than that quarter, they are closed first. Their clients reconnect and retry.

**Cost.** None.

**Test.** `EchoTest.ClosesAClientBeforeALargerOutgoingConnectionAtTheMemoryLimit`.
