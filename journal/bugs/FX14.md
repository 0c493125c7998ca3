# FX14: a failed `cancel_extent` was never repeated after an expiry

**Found by** an independent model-run test of the file-system library.

**How it showed.** The blocks stayed allocated, and a second call gave `EINVAL`.

**Cause.** The repair accepted only allocations with the client's current id, which an expiry replaces.

**Fix.** The client remembers its expired ids.

**Cost.** 8 bytes for each expiry.

**Test.** `PoolFaultTest.AFailedCancellationIsRepeatedAfterAnExpiry`.
