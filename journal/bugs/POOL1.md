# POOL1: after a restore or salvage, an external file could point to reused blocks

**Found by** a review of the manual's caveats.

**How it shows.** A file is removed after a backup, and another file gets its blocks. After the restore, the first file maps the second one's bytes, and `fs check` reports nothing.

**Cause.** The backup is the same whether or not the blocks were reused after it, and minitx never reads the pool's disks.

**Fix.** The superblock names the cluster whose metadata matches the disks, and each restore creates a new cluster id. While the two differ, `map_extents` and `allocate_extent` fail with `ENOTRECOVERABLE`,
until `minitx fs pool confirm-disks`. Never reusing a block while any backup exists was rejected, because it needs a list of the backups, which are plain directories.

The superblock of release 0.5.0 names no cluster, so the restore of its backup first looked like an upgrade. A client now adopts such pools only if the failure log has no restore marker of its cluster.
Release 0.5.0 introduced the pools, and wrote that marker too.

**What remains.** A wrong confirmation is not detected.

**Cost.** One more step after each restore of a file system with pools, also with a matching snapshot of the disks. A cluster that 0.5.0 restored needs it once after its upgrade.

**Tests.** `PoolFaultTest.ARestoredFileMapsNoReusedBlock`, `ARestoredFileOfAnEarlierReleaseMapsNoReusedBlock`, `test_pools_of_a_restored_cluster_need_a_confirmation`.
