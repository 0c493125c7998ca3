# What FUSE makes impossible for the mount

The design of the [rebuilt mount](mount-without-dirty-pages.md) called eight known issues impossible to fix. A model that wrote none of the mount tried to refute
each. It read the source of Debian's Linux 6.12, and ran a small raw-protocol FUSE server on Linux 7.3 and on Debian's 6.1.0-61 under QEMU.
The two kernels gave the same results unless a row says otherwise.

The observations below hold, but a second check showed that [several of these bugs are not forced](#unbuilt-designs).

## Confirmed

| Issue | Source | Probe |
|---|---|---|
| MNT5, W33: a split write is not atomic | `fuse_direct_io` builds each part alike. | One `writev` of 512 buffers and two of 256 gave requests with the same lengths and flags. A `max_pages` of 4,096 was cut to 256. |
| KB15: directory locks are local | `fuse_dir_operations` has no lock method. | `flock` and `lockf` sent no lock request. |
| KB15: the offset after an append | `fuse_direct_write_iter` takes it from the kernel's size, and adds the count of the reply. | `test_the_offset_after_a_racing_append_is_the_size` |
| KB2: the call's flags are hidden | `fuse_write_flags` passes the descriptor's flags. | `RWF_APPEND` and a `pwrite` at the kernel's size gave equal offsets and flags. So a write into a hole must succeed for both, or fail for writers of disjoint ranges too. |
| CALL2: `EPERM` for a new owner | `fuse_do_setattr` calls `setattr_prepare` with the cached owner. | `EPERM` came without any request. Without `default_permissions` the call succeeded, but the mount would then need the caller's groups and capabilities, which no request has. |

## Refuted, in whole or in part

| Claim | Finding | Outcome |
|---|---|---|
| KB2: `RWF_APPEND` after another mount's truncation must leave a hole | The write is at the kernel's size and beyond the real one, so it can be refused. | Fixed: `ESTALE`. |
| KB2: `RWF_NOAPPEND` cannot work | It arrives with `O_APPEND` and its own offset (Linux 6.1 refuses the flag). | **A wrong suggestion.** Writing at that offset turned a race in the mount's record of the size into lost `O_APPEND` records. It gives `EOPNOTSUPP`. |
| CALL3: a moved directory loses its lock | With the same node id under the new parent, the kernel moved the dentry: the lock stayed, and `..` was right. A `rename` of that name to another directory gave `ESTALE` instead, because it holds the lock that the move needs. | [Fixed](mount-directory-moves.md). |
| KB15: `..` is stale | It sends no lookup, but its permission check sends `FUSE_GETATTR`. A lookup of the new path during that request made `..` right. | [Fixed](mount-directory-moves.md). |
| MNT14: a second caller cannot be killed | With `FOPEN_PARALLEL_DIRECT_WRITES`, Linux 7.3 sent two overwrites at once. Linux 6.1 did not, and neither did 7.3 for extending writes. | Open. Only overwrites could be fixed, and the mount's record of the size relies on the exclusive lock. |
| CALL4: `ESTALE` for `O_CREAT` | The kernel repeats the lookup and the create once, or twice after `ECHILD`. The second lookup could return the link that the first create met, so that no second create follows. Not probed. | Open. If the repetition failed earlier in its path, a later call would get a removed link in place of an error. |
| OPEN4: an abandoned update commits late | FUSE is not the cause. The mount could withhold its reply until the outcome is known, and the caller could then not be killed. | [Fixed](mount-late-updates.md) with a compare. |

## Names

In a probe on Linux 7.3, a mount got `SIGSTOP` while a directory was open and was the working directory, and another mount renamed it.
`flock`, `lockf` and `getcwd` returned, the last with the old path. `stat("..")` waited, and is now right.

| Case of KB15 | Evidence | The only alternative |
|---|---|---|
| A lock of a directory excludes only its own mount | It sends no request. | Hold a lock in the mount whenever another mount has the directory open, which refuses locks that have no conflict. |
| `getcwd` and `/proc/self/fd` show the old path until a lookup of the new one, or a use of a directory whose parent has changed | They send no request. | Make each rename wait for every mount that knows the directory, which a paused mount defeats. |
| A `rename` of a former ancestor into a descriptor below a moved directory gives `EINVAL` | `lock_rename` searches the dentries, and no request names the moved directory. | Validate all ancestors at each `FUSE_GETATTR`. This one is [fixed](bugs/KB15-W33-W34.md). |

## File data and sizes

Each case below is impossible only together with a requirement of the mount:

- **R1.** A dead or paused mount delays no write to a writable file that it has open.
- **R2.** `O_APPEND` writes of any number of mounts succeed, and so do their writes to disjoint ranges.
- **R3.** The mount reads no caller's system call or memory, and no default workload is slower than in 0.4.0.

R1 has since been given up, which fixed the cases below unless two updates race: see [mount-change-notices.md](mount-change-notices.md). PAD1 does not depend on it.

### POLL1: calls that send no request

In a probe on Linux 7.3, a mount got `SIGSTOP` while a direct descriptor of the file `old` was open, and another mount wrote `newer`.
A call that still returns cannot be corrected or refused by any FUSE server.

| Call | At the old end | At offset 0, after an earlier call |
|---|---|---|
| `pread`, io_uring | Waits | Waits |
| `sendfile`, `splice` | **End of file** | **`old`** |
| The same with `O_DIRECT` | Waits | Waits |
| AIO; io_uring with `O_DIRECT` | **End of file** | Waits |

`filemap_splice_read` and `fuse_direct_IO` return 0 at `i_size` before any request. A load from a present page of a private mapping enters no kernel
code; POSIX leaves open whether it shows later writes. Shared mappings are no longer affected.

| Option | Why it fails |
|---|---|
| Recall pages and sizes before each write, as 0.4.0 did | The end of the file needs only an open, so each writer would wait for each mount with a descriptor (R1). |
| Keep the kernel's size above the real one | A `splice` can report the end only through a short fill, which lowers that size, and `lseek(SEEK_END)` returns it. The next call is stale again. |
| Refuse the fills of `splice` | They equal those of page faults, which every shared library needs. The end of the file needs no fill. |
| `FAN_ACCESS_PERM` of fanotify, outside FUSE | **It works:** 0 of 60 reads were stale, against 60 of 60. But the event does not name the call, so each plain `read` also pays for an event, an open and a further round trip to the node: 404 to 475 µs against 54 to 176 µs, with a listener in Python (R3). It also needs `CAP_SYS_ADMIN` in the initial user namespace. |

### PAD1: a stalled `splice` beside an append

`filemap_splice_read` takes the last page and then reads `i_size`, with no lock or request between or after. A thread that stalls there while the page is dropped and the size grows returns the padding.
`read` is no longer affected, nor is a kernel whose `splice` bypasses the page cache. No run has shown it, but the test machine has `preempt=none`.

| Option | Why it fails |
|---|---|
| Store the new bytes into the page first | `fuse_notify_store` raises the size before it copies, and it cannot reach a page that has left the cache. |
| Wait until `POSIX_FADV_DONTNEED` can evict the page, which shows that nobody holds it | `fuse_direct_io` and `fuse_file_mmap` drop the page before any request. A pipe or socket also holds it for an unlimited time. Not probed. |
| Never raise the size of such a node | Each later `splice` then reports a false end, and a write through the node raises it anyway. |
| Refuse the padded fill | No last page of a library could be mapped. |
| Deny appends from that fill until the close | A `cp` or `sendfile` of a log would make its appenders fail (R1, R2). |

### KB2 and KB15: the kernel selects the offset of an append

`fuse_direct_write_iter` calls `generic_write_checks`, which takes the offset from `i_size`, before its first request. The reply has only a count, which is both the result and the change of the offset.
No error restarts the call, and `lseek(SEEK_CUR)` sends no request. In a trace on Linux 7.3, each append sent only its `FUSE_WRITE`.

| Case | Its request equals that of | Which R2 requires to |
|---|---|---|
| `RWF_APPEND` whose whole range at the old end is a hole | A `pwrite` of a writer of disjoint ranges | Fill the hole |
| `RWF_NOAPPEND` at exactly the old end | An `O_APPEND` write after another mount's append | Append |
| The offset after an `O_APPEND` write at an old size | The same | Succeed, which sets that offset |

| Option | Why it fails |
|---|---|
| Refuse each write at an old size, with `EINTR` | glibc's stdio does not repeat it: bash's `echo` failed at each refusal. A refused second part of a large `pwrite` would be a short write. |
| Reply with a count of 0 | A caller that tests only for an error loses its record. |
| Give the kernel an impossible size, so that the offset shows an append | Then each offset after an append is wrong, even on one mount. `F_SETFL` sets `O_APPEND` without a request, and `RLIMIT_FSIZE` would kill the appender. |

Write-only descriptors are now polled too, so the old size is at most 10 s old.

### TRUNC1

After a failed asynchronous write, the kernel truncates the file to its own size, also if the write sent no request. That request equals an `ftruncate`.
The resulting `EINTR` is not forced, except in a race: an `ftruncate` first sends `FUSE_GETXATTR`, during which the mount could correct the size. An attempt did so, and at least 10 of 20 such calls then succeeded at once, against none.
It is not kept: with it, `test_sendfile_ends_at_the_size_after_an_append_races_a_truncation` failed in 7 of 96 runs, and without it in none of 64. That was a bug of page fills, which [FZ6](bugs/FZ6.md) describes. The change notices have since made the attempt unnecessary.

## Unbuilt designs

A second model-run check tried to refute the claims above. Its probes ran a raw FUSE server on Linux 7.3, and show only the kernel's behavior. **None of these designs was built into the mount, so these bugs are open, not impossible to fix.**

| Bugs | Design | Probe | Expected cost and remainder |
|---|---|---|---|
| KB2, the offset of KB15, the interleaving of MNT5 and W33; by reading, TRUNC1 and MZ9 too | A write token. `fuse_direct_write_iter` takes the inode lock before it selects the offset. While several mounts have a file open for writing, each one without the token keeps that lock, by not answering a helper's empty `FUSE_SETATTR`. With the token it replies with the current size. It gives the token up at its next helper's request, which is between two system calls. | `RWF_APPEND` behind the helper arrived at the new size, and its offset afterwards was right. The control had both wrong. | A waiting writer sends no request, so the token must rotate on a timer, and writers wait for it without being killable. Readers and crashes still see part of a split write. An expired mount stays outside. |
| MX4, and MNT14 for updates of a directory | Give `ESTALE` to a request that waits under the kernel's lock and has changed nothing. The kernel unlocks and repeats the call, whose first `FUSE_GETATTR` can then wait without a lock. | In an outage of 3 s, another rename took 1 ms against 2.7 s, and the first one still succeeded. Only `FUSE_RENAME` was probed. | The kernel repeats a call once, and `mkdir` not after a failed lookup. A commit that is sent, and a caller without a thread id, still wait under the lock. |
| `getcwd` of KB15 | Poll the name of each known directory, or make a directory's rename wait for notices. | None | The first only bounds the delay. The second needs a timeout, because two renaming mounts each have their rename lock. |
| Directory locks of KB15, in part | At `FUSE_OPENDIR`, ask the other mounts whether their kernel has a lock on the directory, and let a helper take the same lock. | None | Two opens before either lock stay forced. |
