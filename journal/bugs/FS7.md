# FS7: the end of a split `writev` was appended twice if a buffer changed during the call

**Found by** an independent model-run check of the fixes of the mount, before their release.

**How it showed.** With a live counter in one of over 256 buffers, a file had 240,352 bytes instead of 240,000.

**Cause.** The fix of [MNT5](MNT5.md) recognized the later requests of a call by their contents.

**Fix.** It recognizes them by the thread, the offset and the arguments of the system call.

**Cost.** One read of `/proc` for each of them.

**Test.** `test_a_buffer_that_changes_during_an_append_is_stored_once`.
