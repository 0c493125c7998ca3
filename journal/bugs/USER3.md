# USER3: an unlock or `close` succeeded although a store through a mapping was lost

**Found by** an independent model-run test of the clients.

**How it showed.** On a full file system, a writer that had run a subprocess saw no error, and the file had zeros.

**Cause.** The error for `close` was one flag per inode, which the first close or read of any process took. An unlock did not check it.

**Fix.** The mount counts every failed writeback, and reports it to each owner that unlocks or closes an `O_RDWR` descriptor that was open then. The unlock takes effect all the same.

**Cost.** A `close` can repeat an error that `msync` has reported: `fuse_fsync` returns it without a request.

**Test.** `test_a_failed_writeback_is_reported_although_a_child_closes_the_file`.
