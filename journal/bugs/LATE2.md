# LATE2: a restarted follower that had missed scattered updates never caught up

**Found by** an independent model-run test of the storage fixes.

**How it showed.** It stayed `recovering` on an idle cluster, so the next failure stopped the node.

**Cause.** A regression of [KB34](KB34.md). The primary sends nothing until the follower has a checkpoint. The checkpoint waited for the queue of unapplied records, and only new log started it again.

**Fix.** A due checkpoint is retried after each slice of that queue.

**Cost.** One timer per slice while a checkpoint is due; not measured.

**Test.** `FollowerBacklogTest.FollowerThatAppliesSlowlyCatchesUpOnAnIdleNode`.
