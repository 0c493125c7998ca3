# FZ2: after a racing `rmdir`, a directory with files listed as empty

**Found by** an independent model-run test of the mount.

**How it showed.** One mount repeated `rmdir x`, and another rotated `x`. The removal of the new `x` made the kernel mark the old directory as dead.
After a racing `rename`, `..` was a foreign directory. By the same cause, a user removed root's file from a sticky directory, in 3 of 2,750 rounds.

**Cause.** A removal or rename took the node that the table had under the name. The kernel acts on the node of that caller's own lookup, and another process's revalidation had changed the table since.

**Fix.** These requests use the result of the caller's own lookup, as in [FZ1](FZ1.md). Callers without a thread id share one record per name. If the kernel still knows several of their results, a directory gives `ESTALE`, which the kernel repeats, and the sticky bit permits only the caller's own file.

**Cost.** From another PID namespace, one more repetition after another mount has replaced a directory that is still in use.

**Test.** `RevalidationTest`.
