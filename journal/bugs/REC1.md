# REC1: an interrupted forced recovery dropped its loss acceptance, or disabled a later old-disk check

**Found by** an independent model-run test of forced recovery and old disks.

**How it showed.** After a change of the leading manager during the copy to the empty replicas, an aborted update committed. After a crash of the replicas at that point, the node later served from an old snapshot.

**Cause.** The permission was a flag in the leader's memory. The acceptance was appended only with the failure entry, and only that entry cleared the flag.

**Fix.** The acceptance is stored before `Promote` is sent, and exempts only the primary of its own ballot from the old-disk check. The permission in memory covers only logs that reach the end of the best log at the time of the command. A manager that adopts an acceptance raises the node's ballot to it.

**Cost.** One more write of the manager state per forced recovery. If the leader fails before the promotion, the node waits again and the command must be repeated.

**Test.** `ForcedRecoveryTest.LossAcceptanceIsStoredBeforeThePromotion` and `InterruptedRecoveryDoesNotAdmitOlderDisks`.
