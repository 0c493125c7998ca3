# DEEP1: an open directory gave `ESTALE` after a move to a path of more than 4,096 bytes

**Found by** an independent model-run test of the mount.

**How it showed.** After another mount's move, each use of the descriptor failed until a lookup of the new path.

**Cause.** The helper that makes the kernel follow a move opened the new path in one call, which gave `ENAMETOOLONG`. The node table also took a depth above 2,048 for a cycle.

**Fix.** The helper opens a path in parts, and the depth is bounded by the number of nodes.

**Cost.** None.

**Test.** `test_the_parent_of_a_directory_follows_a_move_below_a_long_path`.
