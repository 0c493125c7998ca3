# FX1: a rollback during `remove_pool` left a removed pool that still allocated

**Found by** an independent model-run test of the file-system library.

**How it showed.** With early acknowledgments, a power loss during `remove_pool` let another client allocate in the removed pool. Freeing that extent changed 20 bytes of an unrelated durable file.

**Cause.** The library acknowledges a rollback notice by itself and continues, which ends the session's dependencies. The removal relied on the early closing of the pool, and on early counts of
its used blocks, and compared neither.

**Fix.** The rule for every minitransaction is now stated at `Channel::execute`: it compares each earlier result that it relies on, unless that result was durable. Failing only
the repeated sending would not do, because the notice can also arrive between two steps. The closing and the reads of the counts are durable. A review of all other operations of several steps found
[FX2](FX2.md), [FX3](FX3.md) and two more, which are now durable too:

- The migration from format version 1 could end although a rollback had undone the freeing of a leaked inode.
- A client's record could be undone before its first allocation, which was then listed as abandoned while the client ran.

**Cost.** With early acknowledgments, `remove_pool`, `get_pool_usage`, `find_pool`, `reclaim` and a client's first allocation wait for a sync.

**Test.** `RollbackStepTest` and `MigrationRollbackTest`, which roll back before each minitransaction.
