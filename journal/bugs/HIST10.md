# HIST10: each unused reservation aborted all queued requests of a live client

**Found by** an independent model-run test of recorded histories.

**How it showed.** With 128 sessions of one client on a hot word, a call needed 10 to 13 attempts in place of one.

**Cause.** A regression of [H6](H6.md). A client whose sessions all wait sends nothing, and so looked silent.

**Fix.** The first expiry aborts one request, which a live client repeats. Only a further expiry without any message aborts the others.

**Cost.** A silent client blocks a range for two reservations in place of one.

**Test.** `CompareLoopTest.UnusedReservationsAbortFewRequestsOfALiveClient`.
