# HIST2: a primary without a quorum made a live client keep its locks on healthy nodes

**Found by** an independent model-run test of recorded histories.

**How it showed.** With both followers of node 0 down, one update of nodes 0 and 1 blocked a word of node 1 for its whole timeout.

**Cause.** The primary withheld its unreplicated vote but answered probes, so the client never took it for silent.

**Fix.** When a blocked participant polls that vote and no quorum is connected, the primary tells the client, which revokes the attempt.

**Cost.** None without a fault.

**Test.** `BlockedAttemptTest.PrimaryWithoutAQuorumKeepsNoLockOfAnotherNode`.
