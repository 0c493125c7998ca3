# HIST13: on a busy machine, an update that read 30 MiB deposed healthy primaries

**Found by** an independent model-run check of recorded histories.

**Symptom.** At a load average of 70 on 32 cores, four such updates caused up to 10 elections.

**Cause.** The primary extended its followers' timeout by the size of the request. An update's reads are small in the request, but
are copied into the log, the outcome and the reply in one step.

**Fix.** The extension includes those reads. The update waits for the next pass, because messages leave only at the end of one.

**Cost.** One round trip to the followers, for an update above 4 MiB that raises the extension; not measured.

**Test.** `ElectionLivenessTest.FollowersLearnOfAnUpdateWithLargeReadsBeforeItRuns`.
