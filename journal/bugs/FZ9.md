# FZ9: an outage longer than `--timeout` made SQLite skip a hot journal

**Found by** an independent model-run test of the clients and the mount.

**How it showed.** A writer was killed in a transaction, and the node of an ancestor directory then paused for longer than `--timeout`. A reader made the half transaction permanent, and no call failed.

**Cause.** SQLite locks its database and then looks for a journal. It takes the `EIO` of that `stat` for "no journal", while its lock and descriptor on the other node keep working.

**Fix.** After a lookup or a directory's `FUSE_GETATTR` has given `EIO` or `EINTR`, reads and writes give `ENOLCK` through each descriptor on which that thread has an `fcntl` lock, until all those locks are released.
With `EIO`, SQLite called the database malformed. Letting such a lookup wait without a timeout was rejected, because each lock holder would then hang in an outage.

The first fix omitted `EINTR`, which any signal causes after 5 s outside the mount's PID namespace (MZ8).

**Later.** [KW1, KW2 and KW6](KW1-KW2-KW6.md) extended the rule to the process, to the thread's other updates, and to the `FUSE_GETATTR` of a file.
A lookup gives `ESTALE` only while a directory of its path is being moved, which hides SQLite's journal on a local file system too.

**Cost.** The rule hits any program that holds such a lock. Outside the mount's PID namespace, all callers count as one thread.

**Tests.** `test_sqlite_skips_no_hot_journal_after_a_lookup_has_timed_out`, `AnInterruptedLookupFailsTheWritesUnderALock`.
