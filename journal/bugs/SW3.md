# SW3: an import wrote to `log.tail` before its manifest had committed

**Found by** an independent model-run review of the code.

**How it showed.** In a simulation, the new log submitted a record while a restart would still have opened the old log, whose entries it overwrote.

**Cause.** The import's barrier ended when its last frame started, not when the manifest was durable.

**Fix.** The barrier lasts until the commit.

**Cost.** None.

**Test.** `LogTailTest.StagedImportSubmitsNothing`.
