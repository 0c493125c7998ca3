# KB13: damage to the last log frame of a sole replica silently dropped a durable update

**Found by** the project's own documentation; an independent model-run test of the storage engine reproduced it.

**How it showed.** The replica was killed right after a durable acknowledgment, and one bit of that frame was flipped. It then served the old value, and `status` was healthy.

**Cause.** With one sync and one copy, damage and a torn write leave identical bytes. Only the next frame, up to 100 ms later, told them apart.

**Fix.** A node's only replica counts a record as persisted once the following frame is synced, and writes an empty one if no record waits.

**Cost.** A durable update of a node with one replica waits for two syncs in place of one. Replicated nodes are unchanged.
In the simulated `SlowDiskTest`, a contended durable loop over sole replicas with 40 ms syncs makes 0.36 commits per sync; it made over 0.85.
Three changes did not raise that: no frame for lazy records, a longer delay for them, and a wait for only one copy of the metadata (0.36 to 0.37).
The fix of [ADM3](ADM3.md) moved the second sync to another file, where it delays no frame, and reaches 0.48. The bound of 0.85 stays an expected failure.

With 40 ms syncs that loop can stay at 0.33 for dozens of commits, after its first reservations have expired. Two updates then run at once. The vote of the one that fails starts a sync on its other nodes,
and the vote of the other waits for it. Those three syncs outlast the next reservation, which has at most 100 ms, so the state repeats.
A limit of 300 ms left 1 of 400 seeds below 0.425, in place of 4 of 150. It was rejected, since it would lengthen the documented wait behind a dead client.

**Test.** `DamageTest.SoleReplicaReportsDamageToItsLastDurableUpdate`.
