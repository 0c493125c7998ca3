# UW2: a stop on a stalled disk skips the verification (open)

**Found by** an independent model-run test of the fix of [LZ6](LZ6.md).

**How it shows.** A sole replica's disk stalls within 5 s of an update, one bit of its log or `extents` is flipped, and `down` runs 6 s later. The server exits after 10 s, `down` exits with 0, and the node no longer starts.

**Cause.** From reading: `verify_files` begins with `verify_copies` of the metadata, which queues behind the stalled periodic store. The log and the extents are never read, so `holds_only_copy` is false.

**Fix.** None was tried. The reads could precede that step.

**Test.** None.
