# GX2: a salvage took a node from a replaced replica, and called it lossless

**Found by** an independent model-run test of membership changes.

**How it showed.** Of two replicas, one was destroyed and the other had been replaced. With the successor's disk unmounted, the old copy was reported complete.

**Cause.** Any stored membership overrode `cluster.toml`, although the replaced replica's was the older one.

**Fix.** A node is incomplete if `cluster.toml`, a summary or `--without` has a replica address that the merged membership lists neither as current nor as former.

**Cost.** An address from an unfinished `replace`, or a mistyped one in `--without`, makes the salvage need `--accept-data-loss`. The report names it. If no input names the successor, the replacement stays undetectable.

**Test.** `SalvagePlanTest.OutdatedMembershipProvesNothing`. `test_replaced_replica_with_its_own_cluster_file_is_not_lossless` expects the failure of the undetectable case.
