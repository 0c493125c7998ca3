# LATE5: a repeated `load` refused the file system of its own input

**Found by** an independent model-run test of the fixes of the commands.

**How it showed.** After half of an image of node 0 was loaded, the load of all of it failed with "the range belongs to the cluster's file system". So did the image of node 1 after that of node 0.

**Cause.** The fix of [LIB1](LIB1.md) recognized only a group table that the same process had written.

**Fix.** A file that has a superblock and reaches the end of node 0 is checked only for conflicting nonzero bytes. The image of another node has no superblock, so it looks like any data that would land in a file system's free space, and must stay refused; the manual says to load node 0 last. A repeated load from a pipe stays refused too, because it cannot be checked before the first write.

**Cost.** None.

**Test.** `test_interrupted_load_of_a_file_system_is_repeated`.
