# FLOW1: a burst of commit records lets a crash undo early results older than 200 ms (open)

**Found by** an independent model-run check of the fix of [DEFER3](DEFER1-DEFER3.md).

**How it showed.** On a disk of 50 MiB/s, a power loss undid results (a) up to 281 ms old, in a burst of two-node updates that wrote zeros, and (b) up to 366 ms old,
after the other participant had been paused for 1.5 s.

**Cause.** (a) That fix reserved the packed size of a vote for its commit record, whose undo items do not pack. (b) The reservation ends when the vote is persisted.
Open votes accumulate, and their commit records cannot wait.

**Fix.** For (a), it reserves the unpacked size. (b) is open, and no fix was tried. Counting open votes until their decision must not stop a node whose votes are in doubt.

**Cost.** None.

**Tests.** `LogBacklogTest.VotesOfZerosCountTheirUnpackedSize`. Expected to fail: `LogBacklogTest.CommitRecordsOfPersistedVotesAreBounded`, which shows the burst, but has no crash.
