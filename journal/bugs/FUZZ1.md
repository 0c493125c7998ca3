# FUZZ1: a false commit decision and a crash make a node wait for an operator

**Found by** the `client_message` fuzzer, with one input of a corpus from 16,594 runs.

**How it showed.** A client's decision omitted the point of a vote that was not persisted. That node crashed and lost the vote, and the manager then refused its directory as old. The library sends no such decision.

**Cause.** A decision omits the points that its client knows to be persisted. The other participant therefore takes the commit for durable, and is a witness against the restart.

**Fix.** None. A correct client and an old disk leave the servers the same evidence, and that node must not serve. The decision would have to carry a persistence proof for each omitted vote, which is untried.

**Cost.** None.

**Test.** `FalseDecisionTest.NodeServesAfterItsCrashLosesTheVote`, an expected failure.
The fuzzer expects this failure too, only after an edited decision and a verdict of an old directory. It then forces the recovery, and makes all its checks.
An independent model-run review found that marker too broad in one respect that remains: a planned edit of a decision counts even if it changed no byte.

**Outcome.** Fixed by [proven watermarks](../proven-watermarks.md): a vote without a valid proof keeps the commit speculative. `FalseDecisionTest` passes, also with false proofs, and the fuzzer tolerates nothing.
