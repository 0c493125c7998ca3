# MX10: with `--cache-timeout`, `open` gave `ENOTDIR` below a directory that had replaced a file

**Found by** an independent model-run test of the mount.

**How it showed.** Each repetition failed until the timeout.

**Cause.** The kernel cached the name of the file, and refused the path without a request.

**Fix.** The kernel caches no name. A lookup of a file with cached attributes validates only its name. `FUSE_OPEN` therefore validates nothing, which also fixes CACHE2.

**Cost.** With that option, each use of a file's path takes one more read of its directory's node.

**Test.** `test_open_reaches_a_directory_that_has_replaced_a_file`, `FileServiceTest.ALookupValidatesTheNameOfAFileWithCachedAttributes`.
