# FORCE3: two forced recoveries use the same ballot (open)

**Found by** an independent model-run test of the fixes of forced recovery and for local users.

**How it showed.** The abandoned history had begun with a forced recovery too. Both took ballot 4,098, and about 304 of 500 later durable updates vanished when its replica returned.

**Cause.** The fix of [REP2](REP2.md) adds a constant to the same base ballot.

**Fix.** None was tried. It needs random term ids, whose mismatch stops the node.

**Cost.** None yet.

**Test.** `TwoRecoveriesFromOneBallotGetDifferentBallots`, an expected failure.
