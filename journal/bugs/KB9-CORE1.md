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

**What remains.** The peer leaves a silent connection only after its liveness timeouts, 6 s or more in all, not within milliseconds.
Shorter timeouts were not tried: every primary would open relays to a node that is only slow or failing over.

**Test.** `PeerRelayTest`. Expected to fail: `TransactionKnownBugTest.BrokenLinkKeepsNoLockForASecond`.
