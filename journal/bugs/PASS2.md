# PASS2: a crash during a burst of large reads undid an early result older than 200 ms (open)

**Found by** an independent model-run check of the fixes of flow control.

**How it showed.** With one replica and syncs of 5 ms, 256 clients each read 60,000 words. One of five crashes undid a result that was 327 ms old, with a notice.
It was not repeated, and CPU contention from the readers is not ruled out. With 64 readers, 13 crashes undid nothing.

**Likely cause, from reading.** `bypasses_queue` runs each read request of 64 KiB or more on arrival, and only the event loop starts the next log write.

**Fix.** None was tried.

**Test.** None.
