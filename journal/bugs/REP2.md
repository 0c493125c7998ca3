# REP2: a forced recovery reused a ballot, and later durable updates vanished

**Found by** an independent model-run test of replication and the managers.

**How it showed.** A replica of the abandoned history returned after the recovery. Its log matched by LSN, it kept a diverged image, and after a hand-over 302 of 500 durable values read as zero.

**Cause.** A forced quorum need not include any process that knows the highest ballot, and the election took the next one.

**Fix.** A forced recovery skips 4,096 ballots, or half of those that are left. The abandoned log then loses every election, is truncated at the last common record, and lies under the loss acceptance. No skip is always enough; [term ids](FORCE3.md) expose the remaining cases, and that fix lowers the skip to 1,024 for disks that seem current.

**Cost.** Each forced recovery uses up to 4,097 of a node's 1,048,575 ballots.

**Test.** `AbandonedHistoryTest.ReturningReplicaDoesNotReplaceLaterUpdates`, also with an abandoned history that had the higher ballot.
