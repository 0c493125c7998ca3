# NODE4: a copy that did not fit beside the old data waited, and `status` said "wait"

**Found by** an independent model-run check of the fix of ST1.

**How it showed.** A lagging follower whose disk was 57% full stayed at 98% of its copy.

**Cause.** Since ST1, a copy is written beside the old data. `status` ignored a full disk during a copy.

**Fix.** `status` names the full disk and both remedies. The wait remains: the other replicas may have damage that only the copy reveals, so a replica never decides by itself to give up its data.

**Cost.** Such a follower needs an operator.

**Test.** `HealthTest.CopyOnAFullDiskNeedsSpace`.
