# API7: one lock call with an unknown outcome made a whole mount give `EIO`

**Found by** an independent model-run test of the clients.

**How it showed.** A lock holder's next lock call timed out in an outage. Calls on unrelated files failed after the node had returned, until that process closed its file.

**Cause.** The library treated the owner's locks as lost, as after an expiry, which fails every operation of the client.

**Fix.** The owner keeps what it has under both outcomes, and the repair task stores those ranges again. Each lock record has a version, in a
field that was reserved, so that a delayed change cannot commit after the owner's next one, even if the ranges are equal again.

**Cost.** None.

**Test.** `LockTest.AChangeWithAnUnknownOutcomeKeepsTheOtherRanges`.
