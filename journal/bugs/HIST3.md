# HIST3: a retried request that waited for bytes in doubt locked a healthy node for 2 s at a time

**Found by** an independent model-run test of recorded histories.

**How it showed.** Updates of a word of the healthy node alone waited longer and longer, and then aborted.

**Cause.** Each forced abort doubles the arrival timeout, up to 2 s, and until then a prepare could wait behind any holder.

**Fix.** The arrival timeout protects no wait for a stalled holder that is older than that timeout. It still outgrows holders that are merely slow.

**Cost.** None without a fault.

**Test.** `BlockedAttemptTest.WaitForBytesInDoubtKeepsNoLockOfAnotherNode`.
