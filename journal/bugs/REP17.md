# REP17: a forced recovery promoted a copy that a catch-up had erased

**Found by** an independent model-run test of replication.

**Symptom.** During a checkpoint copy the primary crashed and the third replica lost its disk. `force-recovery` made the
node all zeros, and the returning primary was then erased.

**Cause.** A copy without any record counted as the one intact copy that a forced recovery needs.

**Fix.** `find_quorum` requires a copy with records for every election but a node's first, and `choose_primary` ranks
such copies first. An unfinished import still counts toward the intact majority, since the others have persisted all
that it held; not counting it would bring back bug 3 of [simulator-findings.md](../simulator-findings.md).

**Cost.** `force-recovery` can no longer start a node from formatted directories.

**Test.** `ElectionTest.UnfinishedImportIsNeverPromoted`, `ElectionTest.BlankCopyIsNeverForced`.
