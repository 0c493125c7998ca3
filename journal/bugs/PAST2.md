# PAST2: the old disk of one node made an intact node undo half of a durable update

**Found by** an independent model-run check of the fix of [MARK1](MARK1.md).

**How it showed.** As in MARK1, but the first commit also awaited a third node. The later update lost the bytes that it shared with that commit, and kept the others.

**Cause.** That fix logged only a watermark that retired a commit. But an update omits every point that its node knows to be persisted.

**Fix.** Every watermark that arrives while a commit is speculative is logged before the next vote or commit.

**Cost.** At most one more small record per vote or commit, and no more syncs. It is part of the [total](../cost-of-fixes.md).

**Test.** `PartialWatermarkTest`.
