# CALL3: two processes on one mount locked a directory that another mount had moved

**Found by** an independent model-run test of the mount. Release 0.3.0 has it too.

**How it showed.** Both got `LOCK_EX`, by the old and the new path. A `renameat` into the old descriptor gave `EINVAL`, although it made no cycle.

**Cause.** A directory has one kernel inode per parent in which a lookup has found it. The kernel keeps directory locks per inode, and searches its own dentries for cycles.

**Failed attempt.** One inode per directory made a plain `rename` give `ESTALE`; see [KB15](KB15-W33-W34.md).

**Test.** `test_a_lock_of_a_directory_outlasts_a_move_by_another_mount`.

**Outcome.** Fixed: a directory has one node, and a helper moves its dentry. See [mount-directory-moves.md](../mount-directory-moves.md).
