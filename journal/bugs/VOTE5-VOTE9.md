# VOTE5, VOTE9: a relay has no backpressure, and counts its sockets twice (open)

**Found by** an independent model-run check of the fix of [W15](W15.md).

**Symptom.** A follower used 500 MiB for one slow relayed client's 300 reads of 2 MiB (VOTE5). Only `max_buffer_bytes` bounds that.
With a limit of 256 descriptors, followers refused relayed clients while descriptors were free (VOTE9).

**Cause.** `PeerRelay` always reads, so the primary sees no backlog. `should_relay_peer` adds the route count, which the listener has already counted.

**Possible fix, untested.** Pause the large input of one connection while the other has a backlog. Drop the route count.

**Cost.** None yet.

**Test.** Expected to fail: `RelayBackpressureTest`. VOTE9 has none yet.
