# FZ3: `..` gave a lasting `ESTALE` if the new parent had the old parent's inode number

**Found by** an independent model-run test of the mount.

**How it showed.** Another mount moved a working directory out of its parent, removed that, and moved it into a new directory with the same number.

**Cause.** A directory stores only its parent's number, and the mount compared only that.

**Fix.** A node remembers that its inode was found freed. The kernel repeats the call after that `ESTALE`, and the repetition then looks for the new parent.

**Rejected.** Reading the parent at each use of a directory would make it depend on the parent's node.

**Cost.** None.

**Test.** `DirectoryMovesTest.ANewParentWithTheOldParentsNumberIsFoundAtTheRepetition`.
