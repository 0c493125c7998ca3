# FLOW1: a burst of commit records lets a crash undo early results older than 200 ms

**Found by** an independent model-run check of the fix of [DEFER3](DEFER1-DEFER3.md).

**How it showed.** On a disk of 50 MiB/s, a power loss undid results (a) up to 281 ms old, in a burst of two-node updates that wrote zeros, and (b) up to 366 ms old,
after the other participant had been paused for 1.5 s.

**Cause.** (a) That fix reserved the packed size of a vote for its commit record, whose undo items do not pack. (b) The reservation ends when the vote is persisted.
Open votes accumulate, and their commit records cannot wait.

**Fix.** Each vote reserves an estimate of its unpacked commit record until its outcome, also after a restart. The estimate includes allocated bits, small and masked writes,
and the time for integers. The reserved bytes count toward the backlog, so early results stop at 4 MiB. The pause at 5 MiB awaits only a sync, so votes in doubt stop no update.

The burst itself stays unbounded. Bounding it, as the earlier expected failure demanded, would stop multi-node updates while one participant is down.

**Cost.** A node with over 4 MiB of open votes gives only durable results; not measured.

**Tests.** `LogBacklogTest.VotesOfZerosCountTheirUnpackedSize` and `OpenVoteBacklogTest`. The power loss of (b) was not repeated on real processes.
