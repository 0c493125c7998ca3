# PB2: under an on-access scanner, an append deadlocked until `--timeout`

**Found by** an independent model-run test of failures that other systems have reported.

**How it showed.** With a listener for `FAN_OPEN_PERM`, an append to a file with cached pages blocked, and gave `EIO` although it was written.

**Cause.** A helper opens the file to drop its pages, while its request holds the inode's mutex. The listener's own open of that file waited for the mutex, and the helper for the listener.

**Fix.** The helper's timeout holds until its own `FUSE_OPEN` arrives, and shrinks to 20 ms at any other open of that file. A notification then drops the pages.

**Cost.** Under such a listener, each of these corrections takes 20 ms longer.

**Test.** `test_a_listener_that_approves_each_open_blocks_no_append`.
