# Directories that another mount moves or replaces

## One node per directory

The kernel keeps a directory's locks in its inode, and its `..` in its dentry. The mount gave a directory one node per parent, so a move by another mount
lost its locks ([CALL3](bugs/CALL3.md)) and left its `..` stale ([KB15](bugs/KB15-W33-W34.md)).

With one node, `d_splice_alias` moves the dentry at a lookup of the new name. But `__d_unalias` only tries the rename lock and the old parent's lock, and otherwise gives
`ESTALE`, after which the kernel repeats the call once. A `rename` of the moved directory holds that lock itself, in both attempts.

| Option | Result |
|---|---|
| A new node at the repetition | Not built. It restores both bugs whenever the lock is busy. |
| Always answer the first lookup with `ESTALE`, and move the dentry meanwhile | Not built. A path with two moved directories would fail, and so would calls that the kernel does not repeat. |
| A helper repeats the lookup until it succeeds | Kept as the first step, because it needs no write permission. Alone it can starve, because it never waits for the lock. |
| **A helper calls `rename`, which the mount accepts without a change** | It waits for the locks like any caller. Beside four threads that rename without pause, 30 of 30 opens found the lock. |

The repetition must wait for the helper, and a request of a lock holder must not. Both send `FUSE_GETATTR` for the same directory, so only the thread id tells them apart.
A caller in another PID namespace has none. Its request waits only 100 ms if a helper finds the directory or its parent locked. So does a request that finds a new parent in a directory's
attributes, which precedes each use of `..`; it then gives `ESTALE`. The mount finds the new name by listing that parent, so this takes time in proportion to the parent's size.

In a stress test, both mounts moved six locked directories at random for 15 s, also into each other, while three more threads took locks and used `..`.

| Mount | Calls | Lost locks | `ESTALE` | Slowest call |
|---|---|---|---|---|
| Default | 21,805 | 0 | 0 | 5.0 s |
| `--cache-timeout`, without the uses of `..` | 6,390 | 0 | 0 | 0.06 s |
| Without thread ids | 19,252 | 0 | 6 | 5.4 s |

Earlier runs had up to 4 `ESTALE` on the default mount. A call without a thread id took 10 s while each of its requests waited for every unfinished move. The remaining 5 s are the helper's
timeout, and their cause is unknown. Two ways to shorten the wait of a repetition did not remove them.

A directory that was moved and then removed has no name to which its dentry could move. That first seemed undetectable, short of failing each `fstat` of a removed directory.
But a freed inode keeps its parent until it is reused. So a removed directory gives `ESTALE` only if it was moved, or its inode no longer shows that it was not.

The change added about 450 lines to the module.

## Cached names

With `--cache-timeout`, `open` validated only the file's own name, so it could return a file of a replaced directory (CACHE1). It could also create a file there, or miss one of the new directory.

| Option | Result |
|---|---|
| Validate all ancestors in the open's minitransaction | **The first plan, and wrong.** An open through a stale name sends the same requests as an `openat` in the renamed directory, which must succeed. Correcting the dentry at the first failure lets a second thread pass that has already used the stale name. |
| Cache in the mount, and validate what each thread has used | Not built. Requests do not show where a system call begins. |
| Cache the attributes of directories, but not their names | A use of `..` then sends no request. In 2,000 random steps, 83 opens returned a file of an old parent. |
| **Let the kernel cache nothing of a directory** | Exact. A call reads twice for each directory of its path, where it read nothing. Leases of directories in the library could remove those reads. |

Reopening a removed file through `/proc/self/fd` failed the validation of its name in both attempts (CACHE2). A repetition by name first looks that name up. So if the same thread opens the
same node again without a request about any directory, the mount omits the validation. Without a thread id, the error stays.

Since [MX10](bugs/MX10.md), the kernel caches no name, and `open` validates none.
