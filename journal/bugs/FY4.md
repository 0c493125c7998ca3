# FY4: a repeated publication got `EAGAIN` for its own commit

**Found by** an independent model-run test of the clients.

**How it showed.** A sole writer repeated a publication after `EINPROGRESS`, took `EAGAIN` for another writer, and appended its block twice.

**Cause.** The data version was checked before the allocation's record.

**Fix.** The client remembers each publication with an unknown outcome. A repetition first reads the record. If that is gone and the client has not expired, nothing else can have removed it, so the call succeeds.
A repetition that times out gives `EINPROGRESS`, because the first call can still commit.

**Cost.** Up to two reads for each repetition.

**Test.** `PoolFaultTest.ARepeatedPublicationTakesEffectOnce`, `PoolFaultTest.ARepeatedPublicationOfAFreedAllocationFails`.
