# END1: a writeback that had timed out overwrote a later synced write

**Found by** an independent model-run test of the fixes of the mount.

**How it showed.** After an `msync` of 240 pages had given `EIO` in an outage, its process released a lock file. Up to 197 pages that the next holder wrote then got the old bytes.

**Cause.** Updates and unlocks waited only for the abandoned requests that had begun their update. Most of these writebacks still waited for a refresh of the file.

**Fix.** They wait for a writeback from the moment of its timeout.

**Cost.** None outside that case.

**Test.** `test_an_unlock_waits_for_all_timed_out_writebacks_of_another_file`.
