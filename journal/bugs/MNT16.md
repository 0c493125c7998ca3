# MNT16: `rename` ignored the sticky bit in a race

**Found by** an independent model-run test of the mount.

**How it showed.** In a directory with mode 1777, one user's `rename` replaced 12 to 136 of about 600 files that another user had
just created through another mount.

**Cause.** The kernel checks the sticky bit against the result of its lookup. The mount then removed whatever had the name.

**Fix.** In a sticky directory of another owner, `unlink`, `rmdir` and `rename` compare the owner of each inode that loses a name, in
the minitransaction of the update.

**Cost.** Two more compare items per such inode.

**Test.** `test_the_sticky_bit_protects_a_file_that_is_created_during_a_call`.
