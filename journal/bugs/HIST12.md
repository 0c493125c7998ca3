# HIST12: a record above `max_buffer_bytes` stopped a node, and its elections used 40 ballots a second

**Found by** an independent model-run check of recorded histories.

**Symptom.** With `max_buffer_bytes = "2MiB"`, one update that read 3.5 MiB stopped its node for good.

**Cause.** A primary queues a whole batch for each follower, and the buffer limit closed those connections. Each new primary
reached its followers for a moment, which ended the election's timeout, so no backoff applied.

**Fix.** After four elections without a failure entry, contact with a majority no longer ends the timeout. The limit neither counts, delays nor closes
a connection between a primary and its follower, which has its own window. A proxy's limit still applies, to at most 1 MiB per stream.

**Cost.** A primary can hold 16 MiB and one batch per follower beyond `max_buffer_bytes`.

**Tests.** `ElectionLivenessTest.ElectionsBackOffIfEachPrimaryReachesItsFollowersOnlyBriefly`,
`StreamMemoryTest.ExemptStreamNeitherClosesNorDelaysAnother`, `test_record_above_the_buffer_limit_is_replicated`.
