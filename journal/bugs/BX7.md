# BX7: the kill of the coordinator of a 100-node update stalled the whole cluster

**Found by** an independent model-run test of rollbacks and in-doubt locks.

**How it showed.** With TLS on four cores, a read of the locked bytes and an unrelated update both took over 10 s.

**Cause.** Every participant resolved the orphan at once, which needed 9,900 handshakes.

**Fix.** With more than 8 participants, only the first starts at once, and any whose locks block a request. The others follow in groups of doubling size, and pace their connections. Both requests now take under 0.3 s.

**Cost.** If the first participant has no vote, locks that block nobody stay longer: by one round trip per participant for each doubling.

**Test.** `WideOrphanTest`.
