# MZ11: an expired mount gives old bytes through mappings and `sendfile` (open)

**Found by** a review of the manual's caveats.

**How it shows.** A mount is paused or cut off for its `--client-timeout`, and another mount then writes. Until the first one returns, its private mappings, `sendfile` and `splice` give the old bytes without an error.

**Cause.** A load from a present page enters no kernel code, and `filemap_splice_read` sends no request for a cached page. Neither checks a timeout.

**Open.** No fix was built. FUSE forces it for a paused mount, unless each update waits for a dead one without end. A mount that runs but is cut off could drop its pages before its expiry. That would not correct the size, and each
program that runs from the mount would wait in any outage of its file's node, and get `SIGBUS` after `--timeout`.

**Test.** `test_an_expired_mount_returns_no_old_bytes`, an expected failure.
