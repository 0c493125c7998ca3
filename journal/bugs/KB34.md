# KB34: a follower applied its whole backlog in one step, and one that kept crashing exceeded the log bound

**Found by** the project's own documentation, which listed both as limits.

**How it showed.** At 64 MiB of unapplied records, one pass applied them all. A follower that crashed before each checkpoint received more log after every start.

**Cause.** The queue had only an all-at-once limit. Only a primary waited for its checkpoint.

**Fix.** Above the limit, each new batch applies twice its size. A restarted follower whose log exceeds the bound gets no more of it until its checkpoint is complete,
unless that checkpoint needs further records to be persisted.

After that first fix, a failure entry, a promotion and each heartbeat or poll of the manager still applied the whole queue. The queue now keeps its own
failure log and terms. A poll's answer and a new primary's first request wait until the sliced queue has reached them, while heartbeats continue.

**Cost.** Such a follower rejoins one checkpoint later; not measured.

**Test.** `FollowerBacklogTest`.
