# REP6: without a manager, a disk stall stopped a node

**Found by** an independent model-run test of replication and the managers.

**Symptom.** While no manager ran, the primary's disk stalled for 1 s. It resigned, and nothing committed until a manager returned.

**Cause.** `Primary::send_heartbeats` started the hand-over although no election could follow.

**Fix.** The primary only requests the hand-over, and serves until the manager has [stored the ballot](KB21.md). Its followers
repeat the request, so a primary that has also lost its manager link is still replaced. A primary that has lost a chunk, or has no LSNs left,
cannot serve, and still resigns by itself.

**Cost.** The primary keeps its bad disk for one more round trip and one sync of the managers; not measured.

**Test.** `ElectionLivenessTest.PrimaryWithAStalledDisk*`. `FailoverTest.PrimaryThatCannotReadItsLogHandsOver` asserted the resignation
without a manager, and now asserts it after the manager's start.
