# SV2: a former directory counts again after an interrupted catch-up of its successor (open)

**Found by** an independent model-run test of the fix of [OV2](OV2.md), of which it is a remainder.

**How it shows.** As OV2 with a loss of the managers' state, if the replica on the new disk or the leader has restarted once during the catch-up.

**Cause.** Only the session's `ReplicaView::has_new_directory` says that the directory is new. The next session has the latest generation, so the leader never records it as served.

**Fix.** None was tried. The mark could be stored with the generation until the record is made.

**Test.** `FormerDirectoryCountsTowardNoQuorumAfterAnInterruptedCatchUp` is an expected failure.
