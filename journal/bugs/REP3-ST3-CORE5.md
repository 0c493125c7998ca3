# REP3, ST3, CORE5: one follower's full disk or absence filled the disks of the other replicas

**Found by** independent model-run tests of replication, of the storage engine and of the servers.

**How it showed.** With one follower's disk full, the other two kept up to 4 GiB of log, filled their disks and stopped the node. With one follower down, 150,000 small updates left 605 MiB of log on each.

**Cause.** The primary counted the bytes that a follower had missed, and reset the count at every answer to a heartbeat. It counted batches, although each sync takes a 4 KiB frame.
The reader of a lagging follower kept the log regardless. Segments were released only at the end of a checkpoint, which a full disk prevents.

**Fix.** The log itself bounds the size of its obsolete segment files, by 32 MiB or the size of the checkpoint. Only a backup, or a copy to a healthy disk, keeps more:
4 GiB or the size of the checkpoint, so the copy of a large node no longer repeats after each 4 GiB of log (W18). A replica whose own disk is full releases all of it.

**Cost.** A connected follower that falls that far behind now needs a copy; not measured.

**Test.** `UnhealthyDiskTest`.
