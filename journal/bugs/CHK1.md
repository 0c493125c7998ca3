# CHK1: `fsync` succeeded while a writeback was still only in the mount's memory

**Found by** an independent model-run check of changed tests, which also wrote the test.

**How it showed.** With a node down, another process took the error of a writeback's timeout. After the kernel had forgotten the file, the writer
opened it, and `fsync` succeeded. The mount then stopped, and the bytes were lost.

**Cause.** The count of unfinished writebacks ended with the kernel's last reference to the inode.

**Fix.** A writeback keeps that state until it ends. If it fails after its timeout for any reason, each `fsync` of the file fails until the next mount.

**Cost.** None.

**Test.** `test_fsync_waits_for_the_repeated_writeback_to_another_node`.
