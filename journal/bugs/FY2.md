# FY2: a failed asynchronous write undid another mount's `fallocate`

**Found by** an independent model-run test of the clients and the mount.

**How it showed.** The file had its earlier size again, although nobody had truncated it.

**Cause.** The kernel's cleanup after such a write truncates to its own size. The mount guarded that only with the data version, which an allocation does not change.

**Fix.** That truncation also compares the size, and so does the validation of a cached descriptor.

**Cost.** None.

**Test.** `test_a_failed_asynchronous_write_undoes_no_fallocate_of_another_mount`.
