# NODE4: a copy that did not fit beside the old data never completed

**Found by** an independent model-run check of the fix of ST1.

**How it showed.** A lagging follower whose disk was 57% full stayed at 98% of its copy, and `status` said "wait".

**Cause.** Since [ST1](ST1.md), a copy is written beside the old data. `status` ignored a full disk during a copy.

**Fix.** `status` names the full disk. That alone left the node with two replicas until an operator acted.

Now the primary lets the follower erase its old data, but only if that loses nothing. The other replicas must be a healthy
majority throughout 20 s and a read of the primary's whole checkpoint, and must have synced every record that the follower can hold.
ST1 lost data because an erasure came before the read that found the damage.

**Cost.** Until the copy is complete, that follower counts as a lost disk. With two replicas the other is no majority, so an operator must still free space.

**Test.** `CopySpaceTest`, `HealthTest.CopyOnAFullDiskNeedsSpace`.
