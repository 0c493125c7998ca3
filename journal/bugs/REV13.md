# REV13: two replicas of one node linked one journal

**Found by** an independent model-run review of the core, and shown on real processes.

**How it showed.** A follower that started within 500 ms of another's crash got the same file, so one damaged file could hit both.

**Cause.** The choice of the file ignored ended grants.

**Fix.** An ended grant keeps its node id until its retirement.

**Cost.** None.

**Test.** `FollowerDelegateTest.FileOfADeadFollowerTakesNoOtherReplicaOfItsNode`.
