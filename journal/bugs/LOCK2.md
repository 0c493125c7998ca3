# LOCK2: one change of a compared header started a lasting abort storm

**Found by** an independent model-run test of the fixes for contention, witnesses and root's commands.

**How it showed.** 32 clients compared a header and a hot word, and wrote the word. After one change of the header they needed 14 attempts per commit in place of 2.

**Cause.** A regression of [HIST8](HIST8.md). Their retries met in the header's queue, and shared its reservations because none of them changes the header.

**Fix.** A reservation is shared only if its minitransaction changes none of its compared ranges.

**Cost.** A client that compares a shared word and its own slot, and writes that slot, again gets an exclusive reservation, as in 0.3.0.

**Test.** `CompareLoopTest.ChangeOfAComparedHeaderStartsNoAbortStorm`.
