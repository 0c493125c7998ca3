# PR7: masked compares on a hot bitmap caused an abort storm

Found by an independent model-run test of the protocol.

**Symptom.** 64 sessions that claimed the first clear bit with a masked compare needed 55 attempts per commit.

**Cause.** Each retry expected zeros under another mask. The client compared only the expected bytes, took the loop for a poll, and
requested no reservation.

**Fix.** A poll must repeat its mask too.

**Cost.** Such loops now wait in the range's queue. Not measured.

**Test.** `CompareLoopTest.MaskedClaimsOfAHotBitmapNeedFewAttempts`.
