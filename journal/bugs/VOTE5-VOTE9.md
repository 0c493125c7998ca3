# VOTE5, VOTE9: a relay had no backpressure, and counted its sockets twice

**Found by** an independent model-run check of the fix of [W15](W15.md).

**Symptom.** A follower used 500 MiB for one slow relayed client's 300 reads of 2 MiB (VOTE5). Only `max_buffer_bytes` bounds that.
With a limit of 256 descriptors, followers refused relayed clients while descriptors were free (VOTE9).

**Cause.** `PeerRelay` always read, so the primary saw no backlog. `should_relay_peer` added the route count, which the listener had already counted.

**Fix.** While one connection of a route has 4 MiB queued, the relay pauses the other: the primary's at any message, and the client's at its next large one.
A new route counts as one socket.

**Cost.** None known; not measured.

**Tests.** `RelayBackpressureTest`, `StreamMemoryTest.PausedOutgoingStreamReceivesOneWindowOfSmallMessages`, `test_follower_relays_clients_up_to_its_descriptor_limit`.
