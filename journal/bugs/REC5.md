# REC5: the only current disk was erased when it returned to a node that served from old disks

**Found by** an independent model-run review of recovery, which then reproduced it.

**How it showed.** All servers returned on an earlier snapshot and served. A follower then started on its current disk and erased it within 0.1 s; `status` was healthy.

**Cause.** A restarted replica reported no persisted LSN, and treated a checkpoint beyond the log of the primary as damage.

**Fix.** The replica reports the persisted LSN that it stores with each checkpoint and every 5 s, from which the manager sees the loss and stops the node. It follows no primary that
lacks that record until a forced recovery has accepted the loss.

A disk that is less than those 5 s ahead of the old ones may hold no proof. Its records then look like the tail of a deposed primary, and are still truncated.
That is the case of no witness, KB7(a).

**Cost.** Two small syncs every 5 s while a node has updates. If a forced recovery needs such a replica for its majority, the node waits until another replica returns or the operator moves that directory away.

**Test.** `ReturningDiskTest.CurrentDiskStopsANodeOnOldDisks`.

## In 0.5.0: a disk that was under 5 s ahead of a reverted node was truncated

**Found by** an independent model-run test of suspected losses, on real processes.

**How it showed.** All servers returned on snapshots. A follower then got its current disk back, and truncated 100 durable updates while `status` was healthy.

**Cause.** Only the metadata had the persisted LSN, and got it every 5 s.

**Fix.** Every log frame has the persisted LSN in its padding, with a checksum of its own. An idle log appends an empty frame if that LSN has grown. Earlier frames have zeros there, so the format number stays.

**Cost.** No further sync, except one empty frame if a record becomes persisted after the log has gone idle. The last records before a crash still look like the tail of a deposed primary.

**Test.** `RecentDiskTest.DiskThatIsJustAheadStopsTheNodeAndKeepsItsRecords`.
