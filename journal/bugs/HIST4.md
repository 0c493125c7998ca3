# HIST4: a compare loop on a word inside a larger reserved range starved

**Found by** an independent model-run test of recorded histories.

**How it showed.** Beside eight loops over 65 nearby words, a loop on one of them committed 6 times, and each other one 145 times. 0.3.0 did that only if the others compared one block.

**Cause.** The rejection named the start of the reserved range. The client does not compare that byte, so it reserved nothing, and each retry was the youngest again. Merged accesses ([KB27](KB27-PR3-PR4.md)) widened this.

**Fix.** The rejection names the first byte of the overlap.

**Cost.** None.

**Test.** `ReservationTest.RejectionNamesAByteOfTheRejectedUpdate`.
