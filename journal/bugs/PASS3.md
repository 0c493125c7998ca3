# PASS3: large reads of several relayed clients time out (open)

**Found by** an independent model-run check of the fixes of flow control.

**How it showed.** In one run with a `max_buffer_bytes` of 64 MiB and four relayed clients, six of eight reads of 30 MB aborted at 30 s.
Over direct links all finished in 11.5 s. The default limit was not tried.

**Likely cause, from reading.** `apply_backpressure` checks memory only for a route that already queues 4 MiB, so each route accepts one whole reply.

**Fix.** None was tried.

**Test.** None.
