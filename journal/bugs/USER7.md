# USER7: `getcwd` gave `ENOENT` after an outage of the directory's node

**Found by** an independent model-run test of the clients.

**How it showed.** Another process's `stat` of that path had timed out meanwhile.

**Cause.** `fuse_dentry_revalidate` takes every error but `EINTR` and `ENOMEM` for an invalid name, and the kernel then drops the dentry.

**Fix.** After 500 ms, the lookup of a cached directory is answered from its parent's entry alone, with attributes that have already expired. The next request then waits for the node.

**What remains.** The lookup still fails if the parent's node stops between the kernel's permission check of the parent and that lookup, or within `--cache-timeout` before it. A lookup after the outage restores the path.

**Cost.** Such a call gives `EIO` 500 ms after `--timeout`.

**Test.** `test_a_working_directory_keeps_its_path_after_a_timeout`.
