# FORCE5: `force-recovery` refuses a waiting node whose primary runs (open)

**Found by** an independent model-run test of the fixes of forced recovery and for local users.

**How it showed.** With one host of three down, a restart of the follower's host left the node unavailable, and the command said that it needs no forced recovery. 0.3.0 has it too.

**Cause.** By reading, the node needs an operator only once it has lost its primary.

**Fix.** None was tried.

**Cost.** None yet.

**Test.** `WaitingNodeWithARunningPrimaryCanBeForced`, an expected failure.
