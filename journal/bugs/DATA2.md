# DATA2: removed log files went unnoticed if the next frame started a new segment

**Found by** an independent model-run check of the fix of CORE3.

**How it showed.** A sole replica kept giving durable acknowledgments for up to 5 s, and could not start after a stop in that time.

**Cause.** The log checked only the file that it had just written.

**Fix.** It also checks the file that it leaves.

**Cost.** One `statx` for each segment.

**Test.** `FileFaultTest.RemovedLogIsFoundAtASegmentSwitch`.
