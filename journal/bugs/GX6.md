# GX6: a salvage joined nodes of different backups

**Found by** an independent model-run test of membership changes.

**How it showed.** Two hosts restored different outputs of `salvage`. A salvage of that cluster reported a torn update as lossless.

**Cause.** The summary lacked the backup id, and exported nodes have no other record of each other.

**Fix.** Each source has the id of its `restore-source` or its restore marker. The plan refuses different ids, and ignores the evidence of another backup's sources in `--without`.

**Cost.** None.

**Test.** `SalvagePlanTest.NeverJoinsTwoBackups`, `test_nodes_of_two_backups_are_not_joined`.
