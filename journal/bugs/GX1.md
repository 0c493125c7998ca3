# GX1: a moved sole replica gave durable results before its copied files were synced

**Found by** an independent model-run test of membership changes.

**How it showed.** The manual's steps for a move, a durable write and a power loss left a directory that did not open.

**Cause.** A start synced only the files that a crash of the process can leave unsynced. A copy leaves all of them so, and the directory's own entry.

**Fix.** Each start of a replica or manager first syncs every file of its directory, the directory, and its ancestors on that file system.

**Cost.** One `fsync` per file and ancestor at each start. After a copy, the start waits for the write-back of the copied files.

**Test.** `test_sole_replica_syncs_its_copied_directory_before_it_serves`.
