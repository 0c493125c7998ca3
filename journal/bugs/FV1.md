# FV1: a running mount lost a removed open file after an outage

**Found by** an independent model-run test of the mount.

**How it showed.** The node of a mount's record was down for 9 s, and the mount opened and locked a file on another node. The first node returned, but moving the holds to the new record took longer than the client timeout: a third node was down, or 15,000 files were open. A removed open file was freed, and `pread` gave `ESTALE`.

**Cause.** A regression of the replacement of an overdue record. The old record got heartbeats only as the record of the locks, and the next lock call replaced that. A second replacement dropped a record in the same way.

**Fix.** A replaced record stays the client's own, and gets heartbeats, while a hold or an allocation names it.

**Cost.** One more heartbeat per 2 s and replaced record until then.

**Test.** `OverdueRecordTest.AReplacedRecordLivesUntilItsLastHoldHasMoved`.
