# DONE1: a forced recovery without the witness made it undo half of a durable update

**Found by** an independent model-run check of the fix of [PAST2](PAST2.md).

**How it showed.** As in PAST2, but the node with the higher id returned on an old disk. It was forced with `--ignore-absent-nodes` and without `--old-disks` while the witness was down, as in [NODE1](NODE1-NODE5.md).

**Cause.** A speculative commit prunes its points only when its first one is persisted. So it kept a persisted point that the later update had omitted, and was undone alone.

**Fix.** None was tried. Pruning all commits before a failure entry would change the replay of existing logs, whose undo records would then name retired commits.

**Test.** `RecoveryWithoutTheWitnessTearsNoOverwrite`, an expected failure.

**Outcome.** Forced recovery is [deleted](../restart-rule.md). `minitx resume` refuses a copy that any reachable witness or a watermark shows to be old. That was not enough: the converted test named the witness in `resume`, its disk returned, and it tore the update as before.
A node now undoes no commit whose lost points it has seen persisted. Other participants may have undone that commit, so it stays speculative, and the node aborts every request that depends on it until a salvage.
Replay is unchanged, since only undo records undo. The test is `PartialWatermarkTest.ResumeWithoutTheWitnessTearsNoOverwrite`.
