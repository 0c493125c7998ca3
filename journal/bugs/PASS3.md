# PASS3: large reads of several relayed clients time out (open)

**Found by** an independent model-run check of the fixes of flow control.

**How it showed.** In one run with a `max_buffer_bytes` of 64 MiB and four relayed clients, six of eight reads of 30 MB aborted at 30 s.
Over direct links all finished in 11.5 s. The default limit was not tried.

**Cause.** `apply_backpressure` checks memory only for a route that already queues 4 MiB, so each route accepts one whole reply. The relay then exceeds its limit, and closes routes.

**Fix.** None was tried. From reading, a pause at the start of a reply is not enough: the stall check would close the paused connection, which has reserved its memory.

**Test.** Expected to fail: `RelayMemoryTest.OneLargeReplyPerClientClosesNoRoute`. It shows the closed route, but not the timeout. With the default limit, its four replies arrive.
