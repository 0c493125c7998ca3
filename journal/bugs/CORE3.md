# CORE3: a replica whose data directory was removed kept giving durable acknowledgments

**Found by** an independent model-run test of the servers.

**How it showed.** After `rm -r` of the directory of a sole replica, 20 of 20 updates were acknowledged as durable and `status` was healthy. In another run the process exited, and with it the only image.

**Cause.** The log wrote to an open descriptor of a file without a name. A later failure to open a segment was fatal.

**Fix.** The log checks the link count of its segment after each write. A removed segment is damage, which a checkpoint repairs, and a sole replica counts nothing
as persisted until then. Every 5 s the storage also looks for other removed files and rewrites them from memory. Without the directory, writes wait as on a full disk.
The first version acknowledged updates for up to 5 s if only other files were removed. Each write now also looks for those, if the directory has changed.

**Cost.** Two `stat` calls for each log write, and one lookup per file for the writes within 20 ms of a change of the directory; not measured.

**Test.** `DamageTest.SoleReplicaRewritesRemovedFilesBeforeItAcknowledgesAnUpdate`, `DamageTest.SoleReplicaRewritesEachRemovedFileBeforeItAcknowledgesAnUpdate`, `DamageTest.IdleReplicaRewritesEachRemovedFile` and `test_sole_replica_without_its_directory_serves_only_reads`.
