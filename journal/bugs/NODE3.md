# NODE3: after a segment switch, an early result needed three syncs

Found by an independent model-run check of the fixes of H4 and ST6.

**Symptom.** With syncs of 80 ms, a power loss undid an acknowledgment 215 ms old.

**Cause.** The fix of H4 allowed syncs of up to 100 ms, for two syncs per record. The fix of ST6 added a third at each new segment.

**Fix.** Early results stop once records take over 60 ms to persist. That alone slowed a durable loop on disks with syncs of
40 ms, because nodes waited for each other's aged points. A node that ages its own points now allows as much for those of others.

**Cost.** Early requests have durable latency between 60 and 100 ms too. Not measured.

**Test.** `EarlyResultAgeTest.ThreeSyncsMustFitIntoTheBound`.
