# REV10: a proxy that could start no thread aborted

**Found by** an independent model-run review of the core, and shown on real processes.

**How it showed.** At the first request for a journal: `cannot start a thread`.

**Cause.** A worker pool without any thread aborted.

**Fix.** The task then runs on the calling thread. This covers every pool.

**Cost.** The event loop blocks for that task.

**Test.** `test_proxy_creates_a_journal_without_a_free_process_id`.
