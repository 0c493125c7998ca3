# ADM9: without its directory, a sole replica cannot return the bytes of a pending update (partly open)

**Found by** an independent model-run test of the operator's tools.

**How it showed.** The directory was removed under load. Reads of the hot bytes timed out, also on another node that shared such an update, so they could not be copied out. No answer was wrong.

**Cause.** An update in flight is applied to the image, but can neither become persisted nor be undone, and a read waits for that.

**Fix.** A sole replica creates its directory again, and the repair of [CORE3](CORE3.md) writes all data to it. It does so only while its lock file
beside the directory exists and the path is free, so it cannot take the path from a new cluster or a restore.

**What remains.** If the lock file is removed too, as with the whole data root, or the path is taken, those reads still time out. Returning the earlier bytes needs
a second version of each unpersisted write, and was not attempted.

**Cost.** One `fstat` per created file. Removing the directory of a running sole replica no longer deletes its data.

**Test.** `test_sole_replica_recreates_its_removed_directory`. `test_bytes_of_a_pending_update_are_readable_without_the_directory` is expected to fail.
