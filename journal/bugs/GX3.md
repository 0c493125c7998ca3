# GX3: `cutover` succeeded beside an unmounted disk, and the old cluster served again

**Found by** an independent model-run test of membership changes.

**How it showed.** The hosts rebooted without their data disks between `export` and `cutover`. After the disks were mounted, both clusters committed.

**Cause.** The check accepted a missing directory, and the tombstone went beneath the mount point.

**Fix.** `export` and `cutover` fail if a summarized copy is missing or unreadable. A second tombstone beside `cluster.toml` covers a disk that was never summarized. If it cannot be written, `cutover` fails on a host with such a replica. The report names the hosts of `--without`.

**Cost.** Abandoning a salvage also needs the removal of that file. `cutover` cannot be repeated after the old directories are deleted.

**Test.** `test_cutover_fails_if_a_summarized_copy_is_missing`, `test_disk_that_is_mounted_after_the_cutover_starts_no_server`.
