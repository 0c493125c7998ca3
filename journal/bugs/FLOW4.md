# FLOW4: relayed reads never finished if four of them exceeded the relay's `max_buffer_bytes`

**Found by** an independent model-run check of the fix of [BUF2](BUF2.md), which caused it.

**How it showed.** With a limit of 64 MiB, none of four relayed reads of 30 MB finished.

**Cause.** The relay queued four replies whatever its limit, and then closed the connection.

**Fix.** From a queue of 4 MiB on, it also pauses while its output memory is full.

**Cost.** None.

**Test.** `RelayBackpressureTest.BacklogPausesTheServerEarlierIfMemoryIsLow`.
