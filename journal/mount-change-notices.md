# Updates wait for the other mounts of their file

The kernel answers some calls from its own size and pages, without a request. Until 0.5.0 a mount polled its open files, so those calls missed another mount's
change for up to 10 s. That was POLL1, [FY8](bugs/FY8.md), [KB2](bugs/KB2-MNT13.md), the offset of [KB15](bugs/KB15-W33-W34.md), TRUNC1 and [CALL2](bugs/CALL2.md).

**The invariant.** An update of a file's bytes, size or owner returns only after each other mount that has the file open has corrected its kernel, or has expired.
It gives up requirement R1 of [mount-kernel-limits.md](mount-kernel-limits.md). `src/filesystem/fs/change_notices.h` has the protocol, which uses spare fields of the holds and so needs no new format.

| Option | Result |
|---|---|
| A record of each reader in the file's list of locks | Not built. Each open would compare the whole list, which has at most 4,096 entries. |
| One word per mount, which all writers raise | Not built. An update would need the node of each reader's record. |
| Recall before the commit | Not built. The kernel cannot be left without a size, so the correction must follow the commit. |
| **Find the holds after the commit** | Opens cost nothing more. The inode counts its references, so one read proves that a list of them is complete. A mount puts its holds into the inode's group, and only a miss scans the node. |

Two mounts that write one file each hold their kernel's inode lock while they wait for the other. So an acknowledgment does not wait for that lock while its holder waits for other mounts:
it drops the pages and corrects the size without the lock, and the holder's reply does the rest.

A library client waits in the same way. A final flag in the inode shows that a mount has opened the file, so the updates of other files take no further exchange. A `chown` by a library client does not wait.

**Failed attempt.** The first acknowledgment was a copy of the hold's notice count. A mount that opened and closed a writer without pause replaced its hold before each acknowledgment, and another mount's
write timed out. It is now the inode's update count, which each new hold inherits.

## Cost

These are the medians of 200 appends of 100 bytes on one node, in two alternating runs at a load average of 120.

| Another mount | Before | After |
|---|---|---|
| Does not have the file open | 2.5 and 0.7 ms | 2.2 and 0.8 ms |
| Has it open for reading | 1.0 and 0.5 ms | 8.3 and 4.2 ms |
| Has it open for writing | 0.8 and 0.5 ms | 8.3 and 6.3 ms |

Each update takes one more read, and two more syncs if another mount has the file open. The first update after an idle period waits for an eighth of that period, up to 1 s.
An idle open file costs one read per second, against one per 10 s. A dead, paused or cut-off mount delays the updates of its open files for its `--client-timeout`. One that is cut off from only the file's node never expires, and delays each update by 1.5 times that.
Without that bound, an independent model-run test got `EIO` for each write in such a partition. A library client's hold from before a mount's first open lies outside the inode's group, and makes each update of a client without an open scan the node: 11 ms against 0.7 ms with 15,000 open files.

## What remains

| Case | Why |
|---|---|
| An update that *races* another mount's: the offset after an append (KB15), `RWF_APPEND` and `RWF_NOAPPEND` (KB2), `EINTR` at the old end (TRUNC1) | The notices come too late; see below. |
| A mount that has expired ([MZ11](bugs/MZ11.md)) | One that is cut off drops its pages. A paused process cannot correct its kernel, and no page or size of FUSE has a timeout that these calls check. |
| A truncation during a truncation of the other mount | Likewise; see [MZ9](bugs/MZ9-MZ10.md). |
| An update that has timed out | Its caller got `EIO`. The poll of each open file still applies it within 10 s. |

In a race, two kernels both have the size `n`, and each starts a write before either mount has got a request. `fuse_direct_write_iter` calls `generic_write_checks`, which fixes the offset of an append
at `i_size`, before its first request. So the second write arrives with the offset `n` although the file has grown. Only an [unbuilt write token](mount-kernel-limits.md#unbuilt-designs) could precede that choice.

- With `O_APPEND` it must succeed (R2). `fuse_direct_io` then adds the reply's count to `n`, and a larger count gives `EIO`.
- Without `O_APPEND`, `fuse_write_flags` gives a `write` and an `RWF_APPEND` the same request. One must overwrite and the other must not, so only an error is right for both.
  Two loops of bash's `echo data > file` still failed 39 to 47 times in 200 each, and 21 to 36 times before.
- An `ftruncate` to `n` equals `fuse_do_truncate`, the cleanup of `fuse_direct_IO`. It cannot count as preceding the other update either, because a third mount may have read that update before the call began.

**Tests.** `test_mount_notices.py`, `AMountThatNeverAcknowledgesDelaysAWriteOnlyBriefly`, `TheKernelHasTheSizeAfterAnAppendOfALibraryClient`, `test_a_read_at_the_kernel_size_sees_an_append_at_once`, `test_an_idle_private_mapping_shows_a_change_at_once`, `test_an_update_at_an_old_end_of_file_needs_no_repetition`,
`test_the_offset_after_an_append_follows_the_size_of_another_mount`, `test_rwf_append_follows_an_extension_by_another_mount`.
