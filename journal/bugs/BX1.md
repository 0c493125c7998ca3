# BX1: a crash during a long undo lost early results up to 566 ms old

**Found by** an independent model-run test of rollbacks and in-doubt locks.

**How it showed.** A node undid 11 updates of 8 MiB, and lost power 300 ms later. The notices named results from over 300 ms before that.

**Cause.** A failure entry undoes all lost commits in one step, and their records share a frame with those of pending early results. The `WorkBudget` counted a commit only until its record was persisted.

**Fix.** A node gives no early result while the undo records of its speculative commits would exceed the backlog limit.

**Cost.** While a stopped node leaves more than that limit (at least 32 KiB) undoable on another node, the latter gives only durable results.

**Test.** `SpeculativeWorkTest.UndoRecordsAboveTheBacklogLimitStopEarlyResults`. `OpenVoteBacklogTest.CommitRecordsBehindAnEarlyResultAreBounded` expected an early result beside 28 MiB of undo items, and now retires them first.
