# OY9: the upgrade of a file system of 0.2.1 dropped a group with files

**Found by** an independent model-run test of the operator's tools.

**How it showed.** An application had written five bytes at the start of a used group, which 0.2.1 ignored. After the upgrade, half of the files were outside the file system, and `fs format --overwrite` erased them.

**Cause.** The first fix of [TOOL2](TOOL2.md) counted a group only if the 512 bytes before its bitmaps were zero.

**Fix.** Those bytes no longer matter: a group counts if it has a well-formed inode, or one refers to it. A table that 0.4.0 or 0.5.0 has already stored stays as it is.

**Cost.** None.

**Test.** `test_files_survive_other_bytes_before_the_bitmaps`.
