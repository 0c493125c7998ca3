# MNT7: a removed file kept its space

**Found by** an independent model-run test of the mount.

**How it showed.** One mount wrote a file, a second renamed it, and the first removed it. After ten such files, the empty file system
gave `ENOSPC`.

**Cause.** The first kernel kept an unused dentry of the old name. It therefore never forgot the inode, which stayed pinned.

**Fix.** The mount remembers each name that the kernel has for an inode. When it removes the last link, it invalidates the others.

**Cost.** A second copy of each cached name in memory.

**Test.** `test_an_inode_that_another_mount_renamed_is_freed_after_its_removal`.
