# MAP1: `touch` still undid an extension if the mount could not call `chown` on the file

**Found by** an independent model-run test of the fixes of the mount.

**How it showed.** About 3% of the synced stores were lost as in [USER1](USER1.md), if the file was also open through a read-only bind mount, or was only mapped and the mount lacked `CAP_DAC_READ_SEARCH`.

**Cause.** The mount tried one descriptor, and after a failure took the earlier reply for applied.

**Fix.** It tries each opener and then the file handle. If all fail, it waits for the inode's lock with `FUSE_NOTIFY_INVAL_ENTRY`: `fuse_reverse_inval_entry` takes that lock before it checks for a directory.

**Cost.** None.

**Test.** `test_a_late_reply_to_utime_undoes_no_extension`. It has no bind mount.
