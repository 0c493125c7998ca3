# GX2: a salvage took a node from a replaced replica, and called it lossless

**Found by** an independent model-run test of membership changes.

**How it showed.** Of two replicas, one was destroyed and the other had been replaced. With the successor's disk unmounted, the old copy was reported complete.

**Cause.** Any stored membership overrode `cluster.toml`, although the replaced replica's was the older one.

**Fix.** A node is incomplete if `cluster.toml`, a summary or `--without` has a replica address that the merged membership lists neither as current nor as former.

Without any input that names the successor, the disks cannot show the replacement. So half of a node's replicas now prove it complete only beside etcd or half of the managers, which store each replacement. A majority of them includes one that has synced it.

**Cost.** An address from an unfinished `replace`, or a mistyped one in `--without`, makes the salvage need `--accept-data-loss`. So does the survival of one of two replicas without the managers. The report names the reason.

**Test.** `SalvagePlanTest.OutdatedMembershipProvesNothing`, `test_replaced_replica_with_its_own_cluster_file_is_not_lossless`.
In that case the simulator repeats the salvage with a confirmed membership, and requires a lossless result, so no other doubt can hide behind this one.
