# FS2, FS3: a lock holder with a mapping got a wrong size after another mount's truncation

**Found by** an independent model-run check of the fixes of the mount, before their release.

Both came with the fix of [MNT1](MNT1-MNT2-MNT17.md).

| | FS2 | FS3 |
|---|---|---|
| How it showed | After a lock, a load and a write, `lseek(SEEK_END)` gave the size before the truncation. | After a load from the new last page, later appends stayed invisible, and a write at the end overwrote one. |
| Cause | The lock request had seen the truncation, so the `getattr` did not count it as new. It invalidated pages, and the kernel discarded its reply. | `fuse_short_read` lowers the kernel's size. The mount's lower bound stayed, so it did not raise the size again. |
| Fix | A truncation counts as new until a `getattr` has reported it. | A short read of a page lowers the bound. |
| Test | `test_a_lock_holder_sees_a_truncation_after_it_has_used_a_mapping` | `test_a_lock_holder_sees_an_append_after_a_short_read_of_a_page` |

**Cost.** None.
