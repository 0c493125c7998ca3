# RX3: a reverted manager made restarts wait for a planned node

**Found by** an independent model-run test of elections, restarts and membership, on real processes.

**How it showed.** A manager with a state from before `add-nodes` waited for the three hosts of the plan, which had never run.

**Cause.** The leader compared its file with the plan only when it began to lead.

**Fix.** It does so after each change of the membership.

**Cost.** None.

**Test.** `LostStoreTest.ManagerFromBeforeThePlanDoesNotWaitForThePlannedNode`.
