# FZ1: two mounts both succeeded with the same rename of a directory

**Found by** an independent model-run test of the mount.

**How it showed.** Two mounts claimed one directory with equal renames, while other processes polled its old name. Both succeeded in 7 of 211 rounds.

**Cause.** If both lookups of a rename return one node, the kernel reports success without a request. The check for that relied on the node's name in the table.
Another process's revalidation takes no lock of the directory, and had removed or changed that name.

**Fix.** The mount keeps the names and nodes of each thread's last two lookups, and the check uses those. For callers without a thread id, the node keeps the name of their last lookup.

**Not covered.** From another PID namespace, if the new name already had a dentry, two concurrent revalidations of it can still use up the refusal. No run has shown that.

**Cost.** Two names per calling thread. From another PID namespace, a lookup of the old name no longer avoids the `ESTALE` of [MX5](MX5.md).

**Test.** `RevalidationTest.TheSecondOfTwoEqualRenamesDoesNotFindOneNodeTwice`.
