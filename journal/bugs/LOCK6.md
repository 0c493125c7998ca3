# LOCK6: a client's proof stops no node if the managers were reverted too (open)

**Found by** an independent model-run test of the fixes for contention, witnesses and root's commands.

**How it showed.** All servers returned to a snapshot from before a failover. A client that had seen later updates got a data-loss error, but others read old bytes, and `status` was healthy.

**Cause.** The client keeps only its latest proof ([KB7](KB7.md)). That belongs to a ballot which the reverted managers have used again, and names no term.

**Fix.** None was tried, for lack of time. The proof could cover the term id, and the client could keep one proof per ballot.

**Cost.** None yet.

**Test.** `RecoveryKnownBugsTest.ClientOfALaterBallotStopsARevertedCluster`, an expected failure.
