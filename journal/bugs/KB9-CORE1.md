# KB9, CORE1: with one broken link, a dead client's locks stayed

Listed among the known limits of 0.3.0, and reproduced by an independent model-run test of replication. A test of the core found CORE1.

**Symptom.** A client died during an update of two nodes whose primaries could not reach each other. Its locks stayed for as long as
that link was broken, although both nodes served. Likewise, bytes whose early result depended on the other node could not be
updated (CORE1).

**Cause.** A primary could ask another only over the direct connection.

**Fix.** After 4 s of silence, a peer tries the node's followers, and then replicas of other nodes, which relay its
connection. The messages are unchanged, so no safety rule is involved. The relay ends after 60 s, and the peer
then tries the direct link first. A failover would also restore the link, but could break another.

**Cost.** None without a fault. A relayed connection has one more hop.

**What remains.** The peer leaves a silent connection only after its liveness timeouts, 6 s or more in all, not within milliseconds.
A cluster of two nodes with one replica each has no third replica to relay.

**Test.** `PeerRelayTest`.
