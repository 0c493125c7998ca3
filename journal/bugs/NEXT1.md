# NEXT1: after a reused ballot, a forced recovery committed an aborted update

**Found by** an independent model-run test of the fix of [SCOPE1](SCOPE1.md), which caused it.

**How it showed.** A client revoked a vote and got an abort. The node returned on a snapshot from before the revocation, and the manager on a disk of another history.
`force-recovery` applied the update in 3 of 3 runs without a witness, and in 5 of 5 if the manager restarted after it had received a client's proof.

**Cause.** The recovery kept open votes unless a witness knew of a missing record of their own history. The leader had that evidence only in memory, and the revert itself can remove every witness.

**Fix.** A recovery after a reused ballot always aborts the open votes. Storing the evidence would not help the run without a witness.

**Cost.** SCOPE1 is back, as a case of [SCOPE3](SCOPE3.md).

**Test.** `ReusedBallotTest.RevokedUpdateWithoutAWitnessDoesNotCommit`. Seven variants of the finder's script passed once each on real processes.
