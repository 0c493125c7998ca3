# CX1: a retry loop that compared one contended word and modified another starved

**Found by** an independent model-run test of the clients.

**How it showed.** Beside six writers of both words, the loop timed out after 255 to 1,236 attempts.

**Cause.** The retry lost its bytes while it waited in the queue of the modified word. That failure had no reservation, so the next attempt had a new start time, and was the youngest again.

**Fix.** A retry that has used a reservation is queued again with its start time, also after such a wait. The loop now needs 3 or 4 attempts.

**Cost.** None.

**Test.** `TwoNodeCompareLoopTest.LoopThatModifiesAnotherContendedRangeGetsItsShare`.
