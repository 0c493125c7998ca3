# LOG2: damage to an empty last frame stopped a sole replica

**Found by** an independent model-run test of the fix of [ADM3](ADM3.md).

**How it showed.** One bit of the idle frame was flipped. Every record was intact, but the replica exited.

**Cause.** The synced size that the fix stores included that frame.

**Fix.** It ends with the last frame that has records or starts a segment.

**Cost.** None.

**Test.** `DamageTest.SoleReplicaStartsWithADamagedEmptyLastFrame`.
