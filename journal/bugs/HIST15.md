# HIST15: an interrupted repair of a follower stopped its node with a false report of lost updates

**Found by** an independent model-run review of the code; a unit test then reproduced it. No release had it.

**How it showed.** A follower had a damaged chunk, and an unpersisted record that a failover had dropped. Its copy from the new primary was interrupted.
The node then stopped with `durable updates are lost`, although none was.

**Cause.** A damaged voter keeps its whole log during the copy ([KB25](KB25.md)). Back on that log, it kept the persisted LSN that it had learned for the imported one, capped at its last record. That marked the dropped record as persisted.

**Fix.** An aborted import restores the persisted LSN of the old log.

**Cost.** None.

**Test.** `StagedImportTest.AbortedImportDoesNotMarkADivergedTailAsPersisted`.
