# LOCK6: a client's proof stops no node if the managers were reverted too

**Found by** an independent model-run test of the fixes for contention, witnesses and root's commands.

**How it showed.** All servers returned to a snapshot from before a failover. A client that had seen later updates got a data-loss error, but others read old bytes, and `status` was healthy.

**Cause.** The client keeps only its latest proof ([KB7](KB7.md)). That belongs to a ballot which the reverted managers have used again, and names no term.

**Fix.** The proof covers the term id. A client sends it after a data loss, and after an entry with a lower ballot than one it knows.
If the manager's log lacks that term, it stores the last possible LSN of that ballot as persisted, which no log reaches, and issues a higher ballot.
The node then waits until an operator accepts the loss.

**Regression (PROOF2).** An independent model-run test of this fix found that the forced recovery then aborted durable updates whose votes were open on the remaining disks.
An abandoned term alone therefore no longer counts as an objection to half of the disks.
A request that was already waiting for the stopped node got its data-loss error only at its timeout, and now gets it at once (`DataLossEndsARequestThatAwaitsTheStoppedNode`).

**Cost.** After a deliberate revert of a whole cluster, a client that kept running stops each node that it has used until `force-recovery`. 8 bytes per claim, and no more in replies.

**Test.** `RevertedClusterTest`, `ProofOfAnAbandonedTermAbortsNoUpdateWhoseVotesAreOpen`, `ClientStopsAClusterThatIsRevertedAcrossSkippedBallots` and `test_client_detects_a_reverted_cluster_that_reuses_a_ballot`.
`FalseClaimDoesNotDelayTheNextElection` sends a valid proof with another term id.
