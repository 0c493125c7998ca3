# TREE1: an update of an external file could recurse until the stack overflowed

**Found by** `ExtentModelTest.MatchesTheModel`, in CI. The choice of blocks is random, and about 1 of 1,000 runs crashed.

**How it showed.** `ExtentTree::edit_node` called itself without end.

**Cause,** from reading. A claim comes from a cached bitmap, and only the commit checks it. A split could thus claim a block that another client had since given to the same tree.
The attempt found its own changed nodes by address alone, so the tree had a cycle.

**Fix.** The attempt finds them by address and version. It then reaches its commit, whose compare of the bitmap fails, and is repeated.

**Failed attempt.** Reporting the other version as damage gave `EIO` just as often, since the root was current and nothing restarted the operation.

**Cost.** None.

**Test.** `PoolTest.ASplitThatClaimsBlocksOfItsOwnTreeIsRepeated`, which crashes in each run without the fix, and so confirms the cause.
The model test crashed in 4 of 4,300 runs before the fix, and in 0 of 9,948 after it.
