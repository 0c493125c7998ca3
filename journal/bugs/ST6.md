# ST6: a directory without its last log segments passed as intact

**Found by** an independent model-run test of the storage engine.

**How it showed.** After `rm log-*`, `inspect` said "is intact", and a sole replica served its checkpoint without the later durable updates.

**Cause.** Only a later segment showed that an earlier one had existed.

**Fix.** The metadata holds the sequence of the newest segment. It is stored after the first frame of a segment is synced, beside the next frames.
A node's only replica counts the records of that segment as persisted only afterwards.
A scan requires every segment up to it. A directory of an earlier release gets the value at its first start.

**Failed attempts.** The first version made every replica wait for both copies of the metadata, and failed the p99 bound of `HotWordTest`. The second waited for one copy;
an independent model-run check showed that with 80 ms syncs a crash then undid an early acknowledgment after 215 ms (NODE3).

**Cost.** On a sole replica, the first durable update of each segment, of 256 KiB to 16 MiB, waits for one more sync; not measured.

**Test.** `FileFaultTest.MissingLastSegmentsAreDamage` and `FileFaultTest.NewSegmentDelaysOnlyTheConfirmationOfItsRecords`.
