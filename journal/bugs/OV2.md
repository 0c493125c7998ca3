# OV2: a replica's former directory counted toward a restart and `resume`

**Found by** an independent model-run test of the operator's tools.

**How it showed.** C catches up on a new disk. B fails, and A and C commit an update and are destroyed. With B and C's former disk, a restart or `resume` served the old bytes.

**Cause.** Only the watermark exposed an old copy. It misses a former disk if the managers have lost their state, or if the node was idle since the change.

**Fix.** The leader records the generation of a new directory once that has synced it and is a voter of the serving node. The managers and the node's replicas store that record. An earlier directory counts as reverted, and is confirmed only by a quorum that does not need it. `verification/former_directory.pml` checks the rule.

**Rejected.** Comparing with the highest issued generation. A start without the disk gets one too, so the real directories of two such replicas would never count again.

**Cost.** One write of the managers and of each replica's `membership.*` per new directory. A former disk no longer counts toward a quorum, even if nothing was written meanwhile.

**Limit.** The record follows the new directory's first vote by up to one report, and is never made after an interrupted catch-up ([SV2](SV2.md)). A former directory passes again from its confirmation on, shortly before it has caught up. A sole replica is exempt. In these cases only the watermark applies, as before.

**Tests.** `FormerDirectoryTest` and `FormerDirectoryCatchesUpAndCountsAgain`.
