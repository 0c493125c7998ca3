# A mount without dirty pages

The mount of 0.4.0 had 25 known issues, 11 of them lost data or wrong answers. To keep shared mappings coherent, it read its
callers' system calls and memory, compared shadow copies of pages and polled leases. That cannot be made right: a store into a
cached page sends no request, and an invalidation hides a failed writeback. [mount-coherence.md](mount-coherence.md) has that design.

Now every writable handle has `FOPEN_DIRECT_IO` without `FUSE_DIRECT_IO_ALLOW_MMAP`, so no page can become dirty. Each name has its
own node id. The figures below are from Linux 7.3 on a shared 32-core machine at load averages of 15 to 75.

## Read-only shared mappings

Renderers map their assets with `MAP_SHARED`, so `ENODEV` for an ordinary file is the most costly break. An open does not show whether a mapping follows.

| Option | Result |
|---|---|
| `FUSE_DIRECT_IO_ALLOW_MMAP` | It applies to the whole connection, so it allows writable mappings too. Linux 6.1 lacks it. |
| Cache every `O_RDONLY` handle | Built as `--page-cache`, and removed. In 5 s beside another mount, 411 of 11,989 calls returned a part of a 256 KiB write, and 555 of 2,480 gave an error during truncations. Direct handles had neither, in 5,111 and 1,438 calls. ext4 tears such reads too, but 0.4.0 did not. |
| Cache it only while the file has no writer, or is old | Not built. A handle cannot change its mode, so a later writer brings both faults back, and `ENODEV` would depend on timing. |
| `FOPEN_PASSTHROUGH` with direct I/O, to a second, cached mount | Not built. It might give both properties, but it needs Linux 6.9, root and a second open for each open. |
| Cache it only if the file has no write permission bit | Reads of writable files stay atomic. But root and earlier descriptors still write, and a mapping then stayed stale for up to 10 s. |
| The same, and the handle denies writes as an executable does (chosen) | No cached page can become stale. While the file has a writer, the handle is direct. The break stays, with an error. |

The denial cannot be the default for writable files, because each reader would make writers fail. `--shared-mappings` selects it. `--page-cache` has no effect, so
that the command lines of 0.4.0 get no new error. Each writer must now be counted in its inode. That is free unless its mount also has the file open for reading:
the open and the close then replace the hold, and an open, append and close took 7.3 ms against 1.6 ms (medians of one run of 100).

## Sizes and permissions

The kernel discards the attributes of a reply if its inode changed meanwhile, and no notification lowers a size or sets a mode.
The first plan was to retire the node id at each such change. That gives `ESTALE` to `lseek`, detaches bind mounts, and cannot be done for a
directory, whose locks and working directories live in the kernel's inode. So a helper thread makes the kernel reload the attributes, by a
`statx` that it verifies, or by an empty `fchownat` if a write may still be finishing. Retirement remains for a node that the helper cannot reach.

- The first version always used `fchownat`. But `lseek` holds the inode lock during its request, so each would have waited for a timeout.
- A page fill that found a truncation first gave `ESTALE`, which is `SIGBUS` for a byte inside the file. The call that lowers the size
  then waits for the fill's page, so the fill starts two, and the other one returns.
- Helpers also invalidate pages, from threads with an empty descriptor table. A notification that waits for a page keeps `/dev/fuse`
  open after `SIGKILL`, and the watchdog dies with the mount's cgroup. A core dump waits for the helpers, and so hung one run in three
  until a signal handler closed the device first.
- The cost falls on readers of a file that another mount extends without pause. Five threads made 7,868 calls in 5 s, against 79,133 in 0.4.0,
  while the appender made 5,002 writes against 1,967.

## Zeros beside an append

`filemap_splice_read` takes a page before it reads the size. A reader that holds the padded last page across an invalidation and a raise returns zeros.

| Option | Result |
|---|---|
| Store the new bytes into that page | `FUSE_NOTIFY_STORE` raises the size before it copies. |
| Freeze the size of such a node | A write through the node raises it anyway. |
| Invalidate, wait, then raise (chosen) | No zeros in any run, even without the wait: 60 million calls and 27,000 appends. |

The wait of 20 ms is slack, not a proof: a thread that stalls longer between those two reads can still return zeros. Beside three `sendfile` loops on the same
mount, an appender makes about 30 writes a second, against 120 without the wait and 130 in 0.4.0. During truncations, `sendfile` returned zeros on ext4 too.

## Appends

FUSE does not show `RWF_APPEND`. A write at an offset that the kernel has had as its size is therefore conditional, and is refused once if the end has moved.
That also hits plain programs, such as two mounts that rewrite one file, or a log without `O_APPEND` after another mount's truncation. The alternative is a silent overwrite or hole.

The error was `ESTALE` at first, and is now `EINTR`, which also means that nothing has changed and the call can be repeated. Failures in 200 rewrites of one file by two mounts:

| Error | dash's `echo` | `cat` | `dd` | `cp` | bash's `echo`, which uses stdio |
|---|---|---|---|---|---|
| `ESTALE` | 37 | 9 | 15 | 4 | 53 |
| `EINTR` | 0 | 0 | 0 | 0 | 23 |

An `ftruncate` back to the size before another mount's truncation needed 2 to 10 repetitions (TRUNC1). A retired node still gives `ESTALE`, or the repetitions would never end.

- **A wrong guess that lost data.** An `O_APPEND` request outside that range must be `RWF_NOAPPEND`, so it was written in place. A race between `lseek`
  and a raise made the range too narrow, and 207 of 39,499 plain appends were overwritten. The race is fixed, and such a request now gives `EOPNOTSUPP`.
- After a failed asynchronous write beyond the end, `fuse_direct_IO` truncates the file to the kernel's size, which would remove another mount's appends. That request
  equals an `ftruncate`, and Linux 7.3 sends it without `O_DIRECT` too. Guarding only the truncation after a failed request still lost data,
  because a write from a bad address sends none. So every `ftruncate` to the kernel's size may remove only the bytes of the node's last write.

## What leases had also provided

- `close` returns before `FUSE_RELEASE` frees an `flock`. Repeating every failed lock call would slow SQLite, so the flush stores a marker, for which a conflicting call waits.
- On Linux 7.3, `sendfile` and asynchronous reads at the kernel's size return 0 without a request. The plan was to poll nothing, and such a reader then never saw an append.
  Readable handles are polled, with an interval that grows from 0.5 to 10 s. A fixed 0.5 s would cost 400,000 reads a second for 4,000 mounts with 50 libraries each.

## Renames of directories

A directory keeps its id under a new name, or its locks would be lost. But a rename whose two lookups give one id succeeds without a request.
0.4.0 recognized the second lookup by its thread id. Now a helper tests whether the parent is locked, as it is during a rename, and only then does the lookup give `ESTALE`.

## Memory

The kernel forgets nodes only under memory pressure. `FUSE_NOTIFY_INVAL_ENTRY` also drops dentries that are in use, so it is the fallback for a remount with
unchanged options, which drops only unused ones. A limit of 65,536 nodes exceeded a budget of 96 MiB, and 32,768 fit. Over 5.1 million lookups of 2.1 million files,
the resident size stayed between 67 and 81 MiB, and the median `stat` took 1.27 ms at the start and 1.17 ms at the end.

## Findings of a review of the code

None lost data. The black-box tests had missed each, because it needs a second name, an eviction or a failed helper.

| Wrong guess | Effect | Change |
|---|---|---|
| The kernel forgets a child before its parent. | An `inotify` watch keeps only the child. After an eviction the parent got a new id, so the child did too, and the watch stayed silent. | A directory stays in the table while it has children. Ids that hash the path would have changed with a rename. |
| Only an unreachable node is retired. | A helper also times out behind the inode lock, as in `setxattr`. Then 20 of 20 locked writes after another mount's append gave `ESTALE`. | A retired node still reloads, and a success ends its retirement. |
| An outdated node has an unknown size. | Without `CAP_DAC_READ_SEARCH`, another mount's `mv` and `chmod` made 20 of 20 overwrites fail. | If the kernel's size can only be too low, a raise under the inode lock makes it known. |
| A hard link may reload in the background. | On one mount, 154 of 200 overwrites of the other name's append gave `ESTALE`. | An update waits up to 100 ms for the reloads of the other names that are open for writing. |
| A new node can start from its inode's last attributes. | It needed a correction before the kernel had it, and a helper that uses a path then waits for that lookup. | It starts from the attributes of its lookup. |
| A short page fill may always request another correction. | That can void the correction of a refused call, whose repetition then gets `ESTALE` again. It was not the cause of the next row. | A fill keeps a running correction to the same size. |
| A refused `ftruncate` leaves the kernel with the right size. | The kernel discards all attributes during a truncation (`FUSE_I_SIZE_UNSTABLE`). The repetition failed too in 3 of 12 runs of random calls. | The guard uses a list of sizes in place of their bounds. A truncation to a listed size can still fail twice. |
| Few helpers run at once. | 1,500 changed files left 1,514 threads. | Idle threads exit. The peak has no limit, because helpers wait for each other. |
| A cancelled task has changed nothing. | An update of several steps, such as a large `fallocate`, could give `EINTR` after one had committed. | One function selects `EINTR` or `EIO`. |

## Speed and size

The requests per path are unchanged, and so is the time: interleaved `stat` calls took 2.1 ms, against 2.2 ms in 0.4.0. `rsync` takes 14% fewer reads, because updates return
their attributes. Three alternating runs of twelve workloads varied by up to 3 times with the machine's load, and showed no difference beyond that.

The module has 4,400 lines, against 5,833 before and an estimate of 2,800. The estimate had no helper calls, close markers, polling or eviction.
