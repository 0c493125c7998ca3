# ST4: a stalled copy or a slow backup grew the primary's checkpoint file without a bound

**Found by** an independent model-run test of the storage engine.

**How it showed.** While a follower's copy waited on a full disk, `extents` of a 32 MiB node reached 377 MiB. `status` did not name the full disk.

**Cause.** A pin kept every extent that was retired later, including those written after it. A replica without a loaded copy always reported a healthy disk.

**Fix.** A pin keeps only the extents of its own manifest, and of a checkpoint that was running when it began. A full disk is reported during a copy too.

**Cost.** None.

**Test.** `ResourceBoundTest.StalledExportPinsOnlyItsOwnExtents` and `UnhealthyDiskTest.FullDiskIsNamedDuringACopy`.
