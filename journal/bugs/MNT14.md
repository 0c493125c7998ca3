# MNT14: a lookup that waited for a node blocked its whole directory

**Found by** an independent model-run test of the mount.

**How it showed.** With node 1 stopped, a second `stat` of one of its directories could not be killed, and their parent on node 0 could not be listed.

**Cause.** Without `FUSE_PARALLEL_DIROPS`, the kernel runs the lookups and listings of a directory under an uninterruptible mutex.
libfuse 3.14 does not send that flag.

**Fix.** The mount adds it to the reply to `FUSE_INIT`.

**What remains.** The kernel's own locks of a directory, a name and a file are uninterruptible too. An update of that directory, a lookup of
the same name, or a second write of one file waits until the first call ends, at its timeout or with its process. For updates of a directory there is an [unbuilt design](../mount-kernel-limits.md#unbuilt-designs).

**Failed attempt.** With `FOPEN_PARALLEL_DIRECT_WRITES`, a second overwrite could be killed, but neither an append nor a write beyond the size:
`fuse_dio_wr_exclusive_lock` takes the exclusive lock for those, and for a mapped file. The mount also relies on that lock to join split writes, so the flag stays off.

**Cost.** None.

**Test.** `test_a_lookup_that_waits_for_a_node_does_not_block_its_directory`.
