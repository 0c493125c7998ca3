# ST6: a directory without its last log segments passed as intact

**Found by** an independent model-run test of the storage engine.

**How it showed.** After `rm log-*`, `inspect` said "is intact", and a sole replica served its checkpoint without the later durable updates.

**Cause.** Only a later segment showed that an earlier one had existed.

**Fix.** The metadata holds the sequence of the newest segment. It is stored after the first frame of a segment is written, and before that frame counts as synced.
A scan requires every segment up to it. A directory of an earlier release gets the value at its first start.

**Cost.** One more sync for the first write to each segment, of 256 KiB to 16 MiB; not measured. A first version waited for both copies
of the metadata, and failed the p99 bound of `HotWordTest`.

**Test.** `FileFaultTest.MissingLastSegmentsAreDamage`.
