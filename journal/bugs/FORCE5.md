# FORCE5: `force-recovery` refused a waiting node whose primary ran

**Found by** an independent model-run test of the fixes of forced recovery and for local users.

**How it showed.** With one host of three down, a restart of the follower's host left the node unavailable, and the command said that it needs no forced recovery. 0.3.0 has it too.

**Cause.** The command required a majority without a primary. The running primary counts as having one, and the restarted follower may not follow it until the ballot is confirmed.

**Fix.** The command is refused only while a majority follows the primary. Its new ballot fences that primary, whose log then wins the election.

**Cost.** None.

**Test.** `ForcedRecoveryTest.WaitingNodeWithARunningPrimaryCanBeForced`.
