# MV1, MV2: the search for SQLite's journals stalled the mount, and missed two cases

**Found by** an independent model-run test of the fix of [MW4](MW4.md), before its release.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| MV1, a regression | At the timeouts of 200 threads of a process with 10,000 descriptors, the mount served nothing for 25 s, and lost its locks. | Each request read all descriptors, on the mount's only thread. | A helper thread reads them, once for all waiting threads of a process. It starts up to 1 s before the timeout. |
| MV2 | SQLite tore a transaction while another process had a lost lock on the mount. | Each lookup then gives `EIO` at once. | The lookup of a process with such a journal repeats without the compare of the fence. It only reads. |
| MV2 | It also did so with a local disk that was mounted below the mount point. | The mount compared a prefix of the journal's path. | It compares the device, from `fdinfo` and `mountinfo`. |
| MV8, a regression of MV1's fix | It also did so after the process's main thread had exited. | `/proc/PID/fd` is then empty. | It reads the descriptors of the waiting thread. |

**Cost.** A lookup that fails with `EIO` first waits for that search, which takes about 10 µs per descriptor.

**Tests.** `TheTimeoutsOfOneProcessShareTheirScansOfItsDescriptors`, `test_a_journal_counts_after_the_exit_of_the_main_thread`, `test_a_lost_lock_of_another_process_destroys_no_journal`, `test_a_journal_below_the_mount_point_counts_as_one_of_another_file_system`.
