# APP3: with one node down, a lock call made a whole mount fail on the other nodes

**Found by** an independent model-run test of the clients, before the release of the fix of [KB23](KB23.md).

**How it showed.** The node of a mount's client record was down. While an `flock` waited for it, reads of other files on a running node gave `EIO`.

**Cause.** From the start of a lock call, every minitransaction needed a fence. Reading one needs the record, and since KB23 a client without locks has none cached.

**Fix.** Only the lock call itself needs a fence before the grant. That call still waits for the record's node, which is a part of KB23.

**Cost.** None.

**Test.** `UnavailableRecordTest.ALockCallDelaysNoOtherOperation`.
