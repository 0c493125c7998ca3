# MNT1, MNT2, MNT17: the kernel kept an old size of a file that another mount had changed

**Found by** an independent model-run test of the mount.

**How it showed.** Beside a third process that used the file, `lseek(SEEK_END)` under a lock returned an old size, and about 40 of
800 synced records were overwritten (MNT1). `cp` copied a part of a file (MNT2). SQLite readers with a mapping got SIGBUS (MNT17).

**Cause.** `fuse_change_attributes` discards a reply if the inode's `attr_version` has grown since the request, and the system call
goes on with the old size. Each write, each applied reply and each notification raises it. The mount sent one at every lock.

**Fix.**

- A larger size does not depend on a reply. The mount keeps a lower bound of the kernel's size, and raises the size with
  `FUSE_NOTIFY_STORE` before it answers a `getattr`, an open or a lock request.
- Only a reply can lower the size. A lock request now reads the attributes, and invalidates only if something has changed. After
  another mount's truncation, the mount also suspends its notifications and write replies for that file from a lookup or lock until the thread's
  next `getattr` is processed (`src/mount/attribute_delivery.h`).
- That suspension is a timer, and a plain `lseek` starts none, so it could still return the size before a truncation. Before the mount answers its `getattr`, it now
  calls `statx` on the caller's descriptor in `/proc`, until `AT_STATX_DONT_SYNC` shows that the kernel has applied a reply.

| Rejected from the kernel's source | Why |
|---|---|
| A store of 0 bytes at the new size | `fuse_write_update_attr` extends a file only if `written > 0`. |
| A store of the real last byte | It would overwrite a newer store through a mapping. The notification has an unreadable buffer: `fuse_notify_store` sets the size, and then fails to copy. |
| A new node id for a changed file | Processes of one mount would no longer share its pages. |

`/proc` does not show the descriptors of a caller in another PID namespace, so the mount then uses `open_by_handle_at`.

**What remains.** That needs `CAP_DAC_READ_SEARCH`. Without it, a notification during such a caller's `getattr` can still make the kernel keep the size before a truncation.
`fuse_do_getattr` takes the version before it queues the request, so the mount cannot know when to hold a notification back.

**Cost.** One more read per lock. The `getattr` requests of one open file run in turn. After another mount's truncation or
`chmod`, a local write can wait up to 300 ms. After any truncation, an `lseek` to the end takes one more read.

**Tests.** `test_mount_sizes.py`.
