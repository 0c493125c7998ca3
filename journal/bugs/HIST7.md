# HIST7: a request that met a short lock inherited another request's wait for bytes in doubt

**Found by** an independent model-run test of recorded histories.

**How it showed.** While a wide read waited for bytes in doubt, contended updates of another word in its range aborted at their timeout.

**Cause.** The fix of [PR5](PR5.md) skipped stalled waiters only for requests that met no holder.

**Fix.** They are skipped unless the request's own holder is stalled.

**Cost.** None without a fault.

**Test.** `ContentionTest.WaiterForAStalledHolderDelaysNoWaiterForAHealthyOne`.
