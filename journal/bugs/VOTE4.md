# VOTE4: a client that only awaited a dependency was never relayed

**Found by** an independent model-run check of the fix of [W15](W15.md).

**Symptom.** A client could not reach node 1's primary. Its durable reads of node 0 timed out, because an early update there depended on node 1.

**Cause.** Only an unanswered request or probe counted as the silence that leads to a relay.

**Fix.** A failed connection for a watch starts a probe.

**Cost.** None.

**Test.** `DependencyRelayTest`.
