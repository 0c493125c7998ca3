# MNT6, PUB5, LIM3: `fsync` succeeded although a rollback had undone the update

**Found by** three independent model-run tests: of the mount, of limits, and of failures that other systems have reported.

**How it showed.** A power loss undid a rename or a write. Another process got `EIO` from `fsync` and repeated its own update.
The first process's `fsync` then succeeded, if its writing thread had exited (MNT6), the mount had its own PID namespace (PUB5),
or the write came from a mapping (LIM3).

**Cause.** The mount used early acknowledgments, and reported a loss once to each process id that it had recorded. A FUSE request
does not identify the writer: the id is 0 across PID namespaces, and unrelated to the writer in a writeback.

**Fix.** Each update of a mount is durable before its reply, so there is no loss to report. The tracking of losses is gone, and
`--sync` is accepted without effect. The hold of an open file is durable too, which fixes MNT18: a rollback undid an `open`,
another mount freed the file, and the descriptor gave `ESTALE`.

LIM3 still showed after that, if the outage outlasted `--timeout`: the writeback failed, and other processes took the kernel's error. A writeback now
goes on until it commits, and `fsync` waits for it (`test_a_writeback_outlasts_its_timeout`). So do all unlocks of that mount.
A first version also repeated a writeback whose outcome was unknown. An independent model-run check saw that this could overwrite another mount's later write. The mount now
reads the bytes back, and otherwise fails each `fsync` of the file (`test_a_writeback_with_an_unknown_outcome_is_not_repeated`).

| Rejected on paper | Why |
|---|---|
| Resolve the process at the update, and make only unidentified updates durable | `mv a b && sync .` has two processes. Even exact ids do not say whose updates an `fsync` is meant to cover. |
| Fail each `fsync` of the inode until the next mount | One crash would make a directory unusable. |

**Cost.** Each update, and the first open of a file, waits for a sync. [mount-coherence](../mount-coherence.md#cost-of-the-fixes-in-040) has the times.

**Test.** `test_no_update_returns_before_it_is_durable`. It replaces four tests of the reports after a rollback, whose setup
needed an update that returns while the disk is frozen.
