# PB3: a backup that was slower than the writes never ended

**Found by** an independent model-run test based on other systems' public bug reports.

**How it showed.** With `--max-rate` at half of the write rate, the output grew without a bound.

**Cause.** The marker waited until every copy had reached the end of its log.

**Fix.** The marker waits only until every copy has the log that was persisted when its checkpoint was complete, so the end is fixed.

**Cost.** The cut precedes the copy of the remaining log, so a slow backup is older when it ends.

**Test.** `BackupTest.TakesItsCutAlthoughTheLogGrowsFasterThanTheCopy`.
