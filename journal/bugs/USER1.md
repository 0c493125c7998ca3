# USER1: `touch` undid another mount's extension of a file, and stores through a mapping were lost

**Found by** an independent model-run test of the clients.

**How it showed.** Beside a process that called `utime` on a busy CPU, 3 of 208 synced stores into new pages were lost, and 30 got SIGBUS.

**Cause.** `fuse_do_setattr` applies the size in its reply whenever the caller next runs, and discards the dirty pages beyond it. The mount took a reply for applied once it was sent.
The same held for `link`, for a create of an existing file, and for the extension by a write.

**Fix.** Such a reply counts only after the next request that the kernel sends under the inode's lock. Before the mount acknowledges a larger size, or shows it to `open` or `stat`,
it causes that request as in [PAGE5](PAGE5.md). A create that finds a file that is open on the mount makes the kernel repeat its lookup.

**Cost.** One more read if the size has grown since a local `utime`, `chmod`, `link` or truncation. A `stat` after a local append takes a notification.

**Test.** `test_a_late_reply_to_utime_undoes_no_extension`.
