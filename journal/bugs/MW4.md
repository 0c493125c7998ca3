# MW4: SQLite tore a transaction whose journals are on two mounts

**Found by** an independent model-run test of the fix of [KW2](KW1-KW2-KW6.md), in 4 of 10 runs with kills and outages.

**How it showed.** A writer on one mount is killed in a commit over two databases. A process on a second mount of that host rolls the first back, and checks the other journal by its absolute path on the first mount.
That `stat` times out. SQLite takes the error for the journal's absence and removes the super-journal, so the second database is never rolled back.

**Cause.** A mount fails the updates after a failed lookup only for a process that has SQLite's lock on that mount.

**Fix.** No mount can fail a removal on another file system, so the `stat` must not fail. SQLite has a journal open during both calls: the hot journal in `pager_playback`, and the super-journal in `pager_delsuper`.
At the timeout of a lookup or `FUSE_GETATTR`, the mount lists the caller's descriptors ([MV1, MV2](MV1-MV2.md)). If one is a journal that the rule of KW2 does not protect, the request goes on.
`/proc/locks` would not help, because it omits the locks of FUSE.

**What remains.** No fix is possible in these cases.

| Case | Why |
|---|---|
| The mount may not read the caller's `/proc/PID/fd`, as outside its PID namespace or for another user of an unprivileged mount | That `stat` equals any other, which must end at `--timeout`. A handled signal also ends it after 5 s, whatever that timeout is. |
| The mount is dead, stopping or unmounted | The kernel gives the error, or `ENOENT`, by itself. SQLite has the same loss with any absent file system. |

**Cost.** In an outage, such a process waits beyond `--timeout`, until the node returns or it is killed. If it waits in a lookup, so do the updates of that directory on its mount ([MNT14](../../docs/known-issues.md#the-mount)).

**Tests.** `test_a_failed_lookup_on_another_mount_destroys_no_journal`, whose case `pid-namespace` is an expected failure, and `test_a_recovery_that_waits_for_a_node_can_be_killed`.
