# UW2: a stop on a stalled disk skipped the verification

**Found by** an independent model-run test of the fix of [LZ6](LZ6.md).

**How it showed.** A sole replica's disk stalled within 5 s of an update, one bit of its log or `extents` was flipped, and `down` ran 6 s later. The server exited after 10 s, `down` exited with 0, and the node no longer started.

**Cause.** The timeout of the exit spared a sole replica only once damage was known. The verification waited behind the stalled periodic store of the metadata.
The timeout likewise ended a replica that was paused before its hand-over, one whose pass over the extents outlasted it on a stalled disk, and one whose new manifest was not durable. `down` could not learn how a server had exited.

**Fix.** A sole replica exits only after it has read back what a restart would use, and found it intact or repaired it. A server sets the size of its lock file to 1 at its start, and to 0 when its stop has succeeded. `down` exits with 1 if it finds 1.

**Cost.** A sole replica with intact files also waits, until SIGKILL, while its disk blocks a write of the metadata or the manifest. A server's exit waits for the file system of its lock file.

**Failed attempt.** An independent model-run test of the first fix found two remainders. A second signal before the verification still ended a sole replica (RV2); the signal and the timeout now use one condition.
And the size was set only at the stop, which fails on a file system that has become read-only (RV3).

**A hung read** during the verification blocks the event loop. That is harmless: a sole replica must wait anyway, and `down` sends SIGKILL to any other after its timeout. An exit waits for the reads of other threads too.

**Test.** `UnverifiedStopTest`, `DamageTest.SoleReplicaWithIntactFilesExitsOnAFullDisk`, `test_down_fails_if_a_stop_does_not_complete`, `test_down_fails_if_a_server_can_write_no_file`, `test_second_signal_skips_no_verification_of_a_sole_replica`.
