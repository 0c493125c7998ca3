# MNT10: `open(O_CREAT)` gave `ESTALE` when it raced with another user

**Found by** an independent model-run test of the mount.

**How it showed.** While one user created and removed a name on two mounts, about 2% of root's opens of it on a third failed.

**Cause.** If a create found the name taken, and the permission bits alone did not grant the access, the mount left the check to the
kernel by answering `ESTALE`. The kernel repeats a call once, and the second attempt could lose the same race.

**Fix.** The mount decides with the caller's groups and capabilities, as for [MNT3](MNT3.md).

That was not enough: the test failed once on a busy disk. With durable updates, the lookup of a repeated open saw a new file only after its sync, when
the other mount was about to remove it. It lost that race hundreds of times in a row, until the mount forgot after 10 s that the open was a repeated one.
The lookup now remembers that, and waits for a random part of two attempts. So does a create whose existing file is gone again.

**What remains.** A call that loses the race twice still gets `ESTALE` if the name is a symbolic link or a special file, if it would
truncate a set-id file, or if the answer depends on groups in another PID namespace.

**Cost.** None.

**Test.** `test_a_create_that_races_those_of_another_user_opens_a_file`.
