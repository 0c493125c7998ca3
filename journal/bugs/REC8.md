# REC8: an interrupted `add-managers` left two leaders

**Found by** an independent model-run test of recovery.

**Symptom.** The only manager's disk was full. It sent its state to the added managers, crashed, and led alone after its
restart.

**Cause.** It used the new list before it had stored it.

**Fix.** The only manager admits no peer until the new list is on its disk.

**Cost.** None.

**Test.** `ConsensusTest.AddedManagersGetNoStateBeforeTheFirstHasStoredTheList`.
