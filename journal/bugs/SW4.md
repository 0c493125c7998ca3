# SW4: a transient read error gave two log segments one sequence

**Found by** an independent model-run review of the code.

**How it showed.** In a simulation, a process ended before its metadata had the sequence of a new segment. The next start could not read that segment's first block, and the start after it refused the log.

**Cause.** The unreadable segment counted as free, but kept its frame, and another file got its sequence.

**Fix.** A start removes a segment whose first block is unreadable, like one with a torn first frame.

**Cost.** None.

**Test.** `FileFaultTest.TransientReadErrorDuplicatesNoSequence`.
