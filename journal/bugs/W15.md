# W15: clients that could not reach a healthy primary committed nothing

**Found by** a review of the documented limits against the promises.

**Symptom.** The clients lost their links to the primary, which still reached the servers. Nothing committed while the
links were broken.

**Cause.** A client used only the direct connection, and only the followers' reports start a failover.

**Fix.** After 4 s of silence, a client asks the node's followers in turn to relay its connection, as a
[peer](KB9-CORE1.md) does. The primary sees the follower's cluster credential on that connection, so the connection has
its own purpose, `kRelayedClient`, which always has a client's rights.

A failover on a client's report was rejected: one client with a broken link could depose every primary.

**Cost.** None without a fault. A relayed connection has one more hop. A node with one replica has no relay.

**Test.** `ClientRelayTest`.
