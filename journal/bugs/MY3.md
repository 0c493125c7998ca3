# MY3: an ordinary user's mount never freed a removed file that a helper had reached

**Found by** an independent model-run test of the fixes of the mount.

**How it showed.** The tenth temporary file gave `ENOSPC`.

**Cause.** A regression of [MX11](MX11.md). Linux 7.3 kept the dentry of an alias after `EDOM`.

**Fix.** A used alias gives `ENOENT`.

**Cost.** None.

**Test.** `test_an_unprivileged_mount_frees_a_removed_file_that_it_has_corrected`.
