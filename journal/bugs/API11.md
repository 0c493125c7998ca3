# API11: after an `rmdir` that raced with a rename, a live directory listed as empty

**Found by** an independent model-run test of the clients.

**How it showed.** One mount renamed `current` and created it again, while another removed that name. The renamed directory then had no files on the second mount.

**Cause.** The mount removed whatever had the name, and the kernel marked the inode of its earlier lookup as dead.

**Fix.** `rmdir`, and a `rename` over a directory, require that the name still has the directory of the lookup, unless that is removed. Otherwise the kernel repeats
the call, and a second race gives `ENOENT`.

**Cost.** None.

**Test.** `test_a_removal_keeps_a_directory_that_has_lost_the_name`.
