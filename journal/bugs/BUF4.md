# BUF4: `replace` counted a follower with a stalled disk as current

**Found by** an independent model-run check of the fix of [OPER1](OPER1-OPER2.md).

**How it showed.** 1.5 s into the stall, the other follower was replaced, and the node stopped.

**Cause.** The manager detects a lag only after 1 to 2 s, and the rule ignored the follower's own report.

**Fix.** A follower that declines its promotion and has unsynced records does not count. It reports a stall after 500 ms.

**Cost.** `replace` can also wait for a busy follower that is loading its image.

**Test.** `QuorumRuleTest.RunningReplicaIsNotReplacedBesideAStalledDisk`.
