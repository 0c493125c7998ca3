# KB15, W33, W34: state that one kernel or one client cannot share

**Found by** the mount's developer. An independent model-run test of the mount reproduced KB15.

**Fixed.** `close` returned before its `flock` was released, because `FUSE_RELEASE` is asynchronous and `FUSE_FLUSH` does not say whether a close is the last. A nonblocking
call that finds a conflict now makes an announcement as in [FS1](FS1.md), which each mount acknowledges after its pending releases, and tries again
(`test_a_lock_is_free_when_its_close_returns`). A refusal therefore takes up to 200 ms, and 1 s if a mount with the file open is dead. The leases also
correct the offset after an append that races no other (`test_appends_in_turn_start_at_the_size`).

The rest stays open. The reasons come from the source of Linux 6.12, and a later check found [unbuilt designs](../mount-kernel-limits.md#unbuilt-designs) for some.

| Bug | Obstacle |
|---|---|
| A directory's lock is local to a mount | `fuse_dir_operations` has neither `flock` nor `lock`, so no request is sent. Both kinds of lock succeeded on a paused mount. |
| The offset after a racing append is stale | `fuse_direct_write_iter` takes it from the kernel's size before any request, and the reply has only a count. |
| `..` of a moved directory is stale | `follow_dotdot` takes the dentry's parent without a lookup, and no notification moves a dentry. |
| Mappings on two mounts share no memory, which SQLite's WAL mode needs | A store sends no request. |
| With `--page-cache`, `O_APPEND` set after `open` is not atomic | The open fixes whether a file bypasses the page cache, and `fcntl` sends no request. |
| A client that is paused for its timeout loses its locks | Others cannot tell it from a dead one. |

| Failed attempt, on Linux 6.18 | Result |
|---|---|
| Add the bytes of the racing append to the count in the reply | The call gave `EIO` although it was stored, and the offset stayed 0. |
| Keep one node id per directory, so that `d_splice_alias` moves the dentry | `..` became right only after a lookup of the new path. A plain `rename` of the moved directory gave `ESTALE`, because `__d_unalias` only tries the lock that this call holds. |

The mount could cause that lookup itself, when the permission check before `..` shows a new parent. That was not tried. It would not cover a new path that already has a dentry.

For W34, a holder that is paused for 11 s and one that is killed leave the same records for the first 10 s. The promised release of a dead client's lock needs one answer, and keeping the lock the other.
A load from a mapped page runs no kernel code, and FUSE has no expiry of pages, so a paused mount cannot stop it.

SQLite in WAL mode did not fail after the fix of [KB14](KB14.md): four processes on two mounts made 2,400 right commits in one run. That is no proof, so it stays unsupported.

A write above 1,020 KiB was not atomic either. The method of [MNT5](MNT5.md) has raised that limit to 8 MiB, for callers that the mount may trace.

[mount-kernel-limits.md](../mount-kernel-limits.md) has a later check of these reasons.

**Tests.** `test_mount_directories.py`, `test_mount_appends.py` and `LockTest.APausedHolderKeepsItsLock`, marked as expected failures.

**Outcome.** `..` now follows a move. See [mount-directory-moves.md](../mount-directory-moves.md).

**Change notices.** The kernel's size now includes each update of another mount that has returned, so only a racing call gets an old offset. See [mount-change-notices.md](../mount-change-notices.md).

**Former ancestors.** Between its two paths, a rename requests the attributes of two directories without a lookup in between. At such a pair of requests, the mount now validates the ancestors of both, which takes one read for each and about 1 ms.
It waits at most 250 ms for their nodes, and not at all while an earlier validation still waits. Also, callers without a thread id can hide each other's pairs; `EINVAL` remains in those cases.
The tests are `test_a_former_ancestor_can_move_into_an_open_directory` and `test_an_entry_of_an_open_directory_can_replace_a_former_ancestor`.
