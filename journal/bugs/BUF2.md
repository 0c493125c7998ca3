# BUF2: a paused relay looked stalled, and large relayed reads never finished

**Found by** an independent model-run check of the fix of [VOTE5](VOTE5-VOTE9.md), which caused it.

**How it showed.** Of four relayed reads of 30 MB over a slow link, at most one finished while the primary was short of memory.

**Cause.** The relay read nothing while it sent one whole reply. The primary closed that connection, and the relay then dropped the end of the reply.

**Fix.** The relay pauses only at four times the route's largest message, and resumes at half of that. The primary can still close a paused route, but whole replies are delivered before each close.

**Cost.** A relay can queue 128 MiB and one reply for a client of the largest reads.

**Test.** `RelayBackpressureTest.FewLargeRepliesDoNotPauseTheServer`.
