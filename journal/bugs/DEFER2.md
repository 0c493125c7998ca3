# DEFER2: two concurrent large updates of one client never committed over a slow link

**Found by** an independent model-run check of the fix of [HIST11](HIST11.md).

**How it showed.** Both aborted at their timeout of 60 s while another client wrote their words.

**Cause.** On the slow connection, each `RunPrepare` queued behind the other update's prepare, while the other participant had already voted.

**Fix.** On a [slow link](FLOW2.md), the participant whose prepare arrived last runs first, and the others after its vote. If the connections to two participants stay congested, the abort can still repeat.

**Cost.** A second further round trip for a deferred attempt, and one more sync if it is durable.

**Test.** `BlockedAttemptTest.ConcurrentSlowUpdatesOfContendedWordsCommit`.
