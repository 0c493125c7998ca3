# HELD1: an `unlink` that raced another mount's `rename` never freed the file

**Found by** an independent model-run test of the mount, which saw removed files that nobody had open. The developer reproduced it with one mount that
writes and removes files, and one that renames them.

**How it showed.** A removed file kept its inode and blocks after all processes had exited.

**Cause.** The fix of [MNT7](MNT7.md) dropped the old dentries of the inode that the kernel had looked up. After a `rename` over that name,
the removal hit another inode, which the dentry of its earlier name kept pinned.

**Fix.** The library returns the inode that lost its last name, and the mount drops the dentries of that one.

**Cost.** None.

**Test.** `test_an_inode_that_got_its_name_after_the_lookup_is_freed`.
