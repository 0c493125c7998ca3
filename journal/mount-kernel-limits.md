# What FUSE makes impossible for the mount

The design of the [rebuilt mount](mount-without-dirty-pages.md) called eight known issues impossible to fix. A model that wrote none of the mount tried to refute
each. It read the source of Debian's Linux 6.12, and ran a small raw-protocol FUSE server on Linux 7.3 and on Debian's 6.1.0-61 under QEMU.
The two kernels gave the same results unless a row says otherwise.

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
| CALL3: a moved directory loses its lock | With the same node id under the new parent, the kernel moved the dentry: the lock stayed, and `..` was right. A `rename` of that name to another directory gave `ESTALE` instead, because it holds the lock that the move needs. | Open. The mount could try the same id first, and a new one at the kernel's retry. |
| KB15: `..` is stale | It sends no lookup, but its permission check sends `FUSE_GETATTR`. A lookup of the new path during that request made `..` right. | Open. It needs the change for CALL3, and the new path. |
| MNT14: a second caller cannot be killed | With `FOPEN_PARALLEL_DIRECT_WRITES`, Linux 7.3 sent two overwrites at once. Linux 6.1 did not, and neither did 7.3 for extending writes. | Open. Only overwrites could be fixed, and the mount's record of the size relies on the exclusive lock. |
| CALL4: `ESTALE` for `O_CREAT` | The kernel repeats the lookup and the create once, or twice after `ECHILD`. The second lookup could return the link that the first create met, so that no second create follows. Not probed. | Open. |
| OPEN4: an abandoned update commits late | FUSE is not the cause. The mount could withhold its reply until the outcome is known, and the caller could then not be killed. | A trade-off. The call gives `EIO`. |

## Two limits that the design had missed

Linux 7.3 differs from the source of 6.12 for descriptors with `FOPEN_DIRECT_IO`. `sendfile` and `splice` use the page cache, and an
asynchronous read ends at the kernel's size even without `O_DIRECT`. Neither sends a request, so both can be stale (POLL1).

After a failed asynchronous write, the kernel truncates the file to its own size, also if the write sent no request. That request equals an `ftruncate`.
