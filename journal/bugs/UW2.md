# UW2: a stop on a stalled disk skipped the verification

**Found by** an independent model-run test of the fix of [LZ6](LZ6.md).

**How it showed.** A sole replica's disk stalled within 5 s of an update, one bit of its log or `extents` was flipped, and `down` ran 6 s later. The server exited after 10 s, `down` exited with 0, and the node no longer started.

**Cause.** The timeout of the exit spared a sole replica only once damage was known. The verification waited behind the stalled periodic store of the metadata.
The timeout likewise ended a replica that was paused before its hand-over, one whose pass over the extents outlasted it on a stalled disk, and one whose new manifest was not durable. `down` could not learn how a server had exited.

**Fix.** A sole replica exits only after it has read back what a restart would use, and found it intact or repaired it. A server sets the size of its lock file to 1 when its stop begins, and to 0 when that has succeeded. `down` exits with 1 if it finds 1.

**Cost.** A sole replica with intact files also waits, until SIGKILL, while its disk blocks a write of the metadata or the manifest. A server's exit waits for the file system of its lock file.

**A hung read** during the verification blocks the event loop. That is harmless: a sole replica must wait anyway, and `down` sends SIGKILL to any other after its timeout. An exit waits for the reads of other threads too.

**Test.** `UnverifiedStopTest`, `DamageTest.SoleReplicaWithIntactFilesExitsOnAFullDisk`, `test_down_fails_if_a_stop_does_not_complete`.
