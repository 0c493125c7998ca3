# RX6: a replacement that had failed to sync gave a node two serving majorities

**Found by** an independent model-run test of elections, restarts and membership, on real processes.

**How it showed.** A partition began during `replace` of C by C'. A and C' served under the old manager, and B and C under a moved one.

**Cause.** The leader confirmed the ballot to C' once it had stored the change itself, and counted C' toward the sync.

**Fix.** A replica without a record follows no primary until the remaining replicas have synced its address. Every leader derives that from their reports, so nothing is stored. The old replica exits only then.

**Cost.** An empty replica beside an absent one waits for that replica or for `resume`.

**Test.** `SingleConfigurationTest.NewReplicaVotesOnlyOnceTheOldOnesHaveSyncedIt` and `UnsyncedReplacementGivesNoSecondMajority`; `verification/membership.pml`.
