# KB9, CORE1: with one broken link, a dead client's locks stayed

Listed among the known limits of 0.3.0, and reproduced by an independent model-run test of replication. A test of the core found CORE1.

**Symptom.** A client died during an update of two nodes whose primaries could not reach each other. Its locks stayed for as long as
that link was broken, although both nodes served. Likewise, bytes whose early result depended on the other node could not be
updated (CORE1).

**Cause.** A primary could ask another only over the direct connection.

**Fix.** After 4 s of silence, a peer tries the node's followers, and then replicas of other nodes, which relay its
connection. The messages are unchanged, so no safety rule is involved. In a cluster without a third replica, the leading
manager relays. The first version ended each relay after 60 s ([HIST5](HIST5.md)). A failover would also restore the link, but could break another.

**Cost.** None without a fault. A relayed connection has one more hop.

**Second fix.** The liveness timeouts took 6 s or more, and shorter ones would replace the connections to a node that is only slow. So after 250 ms
of silence a peer tests one relay beside its connection, and moves only if that relay answers first. That costs one connection per waiting peer
when a primary stalls.

**What remains.** The locks stay for up to half a second, about as long as in a failover: silence can be told from delay only by a timeout. An update that
waits for a dependency waits 1 s longer. One relay was [not enough](VOTE1-VOTE2-VOTE3.md).

**Test.** `PeerRelayTest`, of which `BrokenLinkDelaysTheResolutionLittle` is expected to fail.
