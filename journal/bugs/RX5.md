# RX5: a manager's move bound the directories of planned replicas

**Found by** an independent model-run test of elections, restarts and membership, on real processes.

**How it showed.** After a move and `add-nodes --cancel`, the next plan never joined.

**Cause.** A planned replica stored the membership of the move, and with it its address.

**Fix.** A replica takes that membership only if it lists the replica's node.

**Cost.** None.

**Test.** `MembershipSyncTest.MoveOfAManagerBindsNoPlannedDirectory`.
