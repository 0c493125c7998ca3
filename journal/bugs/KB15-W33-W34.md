# KB15, W33, W34: state that one kernel or one client cannot share

**Found by** the mount's developer. An independent model-run test of the mount reproduced KB15.

These stay open. The reasons come from the source of Linux 6.12, and no fix was built.

| Bug | Why the mount cannot fix it |
|---|---|
| A directory's lock is local to a mount | `fuse_dir_operations` has neither `flock` nor `lock`, so no request is sent. |
| `close` returns before its `flock` is released | `FUSE_RELEASE` is asynchronous, and `FUSE_FLUSH` does not say whether a close is the last. Releasing at each one would break `dup` and `fork`. |
| The offset after an append is stale | The reply to a write has only a count, which the kernel adds to its own size. |
| `..` of a moved directory is stale | The kernel resolves it from its dentries. |
| Mappings on two mounts share no memory, which SQLite's WAL mode needs | A store sends no request. |
| With `--page-cache`, `O_APPEND` set after `open` is not atomic | The open fixes whether a file bypasses the page cache, and `fcntl` sends no request. |
| A client that is paused for its timeout loses its locks | Others cannot tell it from a dead one. |

SQLite in WAL mode did not fail after the fix of [KB14](KB14.md): four processes on two mounts made 2,400 right commits in one run. That is no proof, so it stays unsupported.

A write above 1,020 KiB was not atomic either. The method of [MNT5](MNT5.md) has raised that limit to 8 MiB, for callers that the mount may trace.

**Tests.** `test_mount_known_bugs.py` and `LockTest.APausedHolderKeepsItsLock`, marked as expected failures.
