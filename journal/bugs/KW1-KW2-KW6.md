# KW1, KW2, KW6: after a failed `stat`, SQLite skipped a journal in a second thread, or removed it

**Found by** an independent model-run test of the fix of [FZ9](FZ9.md).

| Id | How it showed | Cause |
|---|---|---|
| KW1 | In an outage, the second of two connections read half a transaction, and then overwrote the hot journal. | All connections of a process share one `fcntl` lock. The rule covered only the thread and the descriptor of the last lock request. |
| KW2 | The `stat` of a super-journal timed out, and SQLite removed the hot journal without a rollback. | It does not touch the locked database before that removal. |
| KW6 | A read-only connection with a cached descriptor read half a transaction. | Only direct reads were checked. |

**Fix.** A failed lookup or `FUSE_GETATTR`, now also of a file, marks the locks of the whole process. Each descriptor of those files then gives `ENOLCK`, also a cached one, for whose file `--cache-timeout` ends.
If a marked lock is on SQLite's lock bytes, each other update by the failed thread gives `ENOLCK` too.

That second rule is limited to those bytes, because a daemon keeps the lock of its pid file for life. Limiting it to the names of journals would miss a super-journal, which SQLite removes if the `stat` of its journals fails.

**Cost.** With `locking_mode = exclusive`, that thread can update nothing until the connection is closed. Outside the mount's PID namespace, all callers count as that thread.

**Tests.** `test_mount_sqlite.py`, `AFailedStatOfAFileFailsEachDescriptorOfALockedFile`.
