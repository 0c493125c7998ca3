# API2: a `read` into a shared mapping lost pages

**Found by** an independent model-run test of the clients.

**How it showed.** One process copied a file by reading into a mapping of the target, with an `msync` after each part. 1 to 3 of 40 copies lacked pages.

**Cause.** A read that bypasses the page cache holds the pages of its buffer. `invalidate_inode_pages2` removes them from the file all the same, so
the bytes go to pages that are never written back. The mount invalidated after its own writebacks, which change the data version.

**Fix.** The mount subtracts what its writebacks have added to the version, and reads the version while none is running. A new modification time, and
a further open of a mapped file, no longer make the kernel drop the pages.

**Second fix.** Other invalidations during such a read still lost its bytes. `fuse_file_mmap` makes one without a request, and `fuse_get_user_pages` takes the
pages before the mount sees the read, so the mount cannot exclude them. If `/proc` shows that the buffer is in such a mapping, the mount now stores the bytes there
itself with `process_vm_writev`, until it can read them back.

**What remains.** That needs the call, so it does not cover a caller that the mount may not trace, an asynchronous read, or a direct read from another file system or mount.

In a trace of `/dev/fuse`, such a caller's requests for a read into a mapping and into ordinary memory differed only in their ids, so an error would hit both.

**Failed attempt.** The mount opened the files of such callers through the page cache, whose reads pin no page. A `read` on a paused mount then returned bytes that a finished write had replaced.
`FUSE_AUTO_INVAL_DATA` prevents that, but applies to the whole mount: it is `--page-cache`, whose writes are not atomic.

**Cost.** A `stat` of a file waits for its running writebacks. The first page fault of a writable file takes one more read. While a mount may have a writable mapping,
each `read` also reads two files in `/proc`.

**Tests.** `test_a_writeback_does_not_drop_the_pages_of_its_mount`, `test_a_read_into_a_mapping_survives_an_invalidation`.

**Outcome.** A writable shared mapping now fails with `ENODEV`, so no writeback exists. See [mount-without-dirty-pages.md](../mount-without-dirty-pages.md).
