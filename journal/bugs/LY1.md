# LY1: a blocking checkpoint let a power loss undo old early results of another node

**Found by** an independent model-run test of the fix of [DX2](DX2.md), before its release.

**How it showed.** On a shared disk with a write cache, syncs took up to 1.2 s, and an early result of an idle node was undone after 300 ms.

**Cause.** The first fix enabled a rule that let a node with a blocked log write windows of 10 s. It considered only that node's own early results.

**Fix.** The rule is removed. It had never held in a release.

**Cost.** None against 0.5.0.

**Test.** `CheckpointRateTest.BlockingCheckpointDelaysOtherSyncsLittle`.
