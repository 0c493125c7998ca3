# HIST11: a large update over a slow link never commits if one of its words is contended (open)

**Found by** an independent model-run test of recorded histories.

**How it showed.** A two-node update needed 3 s to send. With another writer of its word on the first node, it aborted at its 60 s timeout.

**Cause.** A waiter forces an abort at the arrival timeout, which stops doubling at 2 s.

**Fix.** None was tried. A longer wait would keep the word locked for the whole transfer; sending the large prepares first would not.

**Cost.** None yet.

**Test.** `BlockedAttemptTest.SlowLargeUpdateOfAContendedWordCommits`, an expected failure.
