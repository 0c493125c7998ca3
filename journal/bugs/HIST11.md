# HIST11: a large update over a slow link never committed if one of its words was contended

**Found by** an independent model-run test of recorded histories.

**How it showed.** A two-node update needed 3 s to send. With another writer of its word on the first node, it aborted at its 60 s timeout.

**Cause.** A waiter forces an abort at the arrival timeout, which stops doubling at 2 s.

**Fix.** After an abort, the prepares of a minitransaction of 64 KiB or more are deferred: each participant confirms the arrival and takes no lock until the
client's `RunPrepare`. A deferred prepare has not voted, so resolution treats it like a queued one. A paused client keeps its deferred prepares, so they get a quarter
of `max_queued_request_bytes`, and further ones run at once.

A longer timeout would keep the word locked for the whole transfer. Sending the small prepares later would break the order of sequence numbers on their connections.

**Cost.** One more round trip for each such retry.

**Tests.** `BlockedAttemptTest.SlowLargeUpdateOfAContendedWordCommits`, `DeferredPrepareTest`.
