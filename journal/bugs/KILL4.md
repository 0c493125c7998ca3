# KILL4: the renewal of a directory's time replaced another mount's later `utime`

**Found by** an independent model-run check of the fix of [LAST2](LAST2.md), which caused it.

**How it showed.** A mount was paused for 0.3 s with a create in flight. Another saw the entry and set the directory's time, which then became the current time.

**Cause.** The renewal was unconditional.

**Fix.** It reads and compares the time, and leaves an explicit one alone.

**Cost.** One read per renewal.

**Test.** `ClockOffsetTest.ARenewalKeepsAnExplicitTimeOfAnotherClient`.
