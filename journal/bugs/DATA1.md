# DATA1: a `rename` over a directory gave `ENOENT` in a race

**Found by** an independent model-run check of the fixes of the mount, before their release.

**How it showed.** Two mounts renamed their own directories over one empty directory. Up to 0.9% of the calls failed.

**Cause.** The fix of [API11](API11.md) refused every change of the target since the lookup.

**Fix.** It refuses only if the directory of the lookup still has a name. The kernel may mark a removed one as dead.

**Cost.** None.

**Test.** `test_renames_of_two_mounts_over_one_directory_succeed`.
