# PASS2: a crash during a burst of large reads undid an early result older than 200 ms

**Found by** an independent model-run check of the fixes of flow control.

**How it showed.** With one replica and syncs of 5 ms, 256 clients each read 60,000 words. One of five crashes undid a result that was 327 ms old, with a notice.
It was not repeated, and CPU contention from the readers is not ruled out. With 64 readers, 13 crashes undid nothing.

The burst must start abruptly: with a gradual start, a slow sync stops the early results first. 256 threads with those reads undid nothing in 16 crashes.
One thread that sends 256 clients' requests at once reproduces it. Each request compared 66,000 bytes and read 3 MB, or 15 MB through proxies. Syncs took 20 ms,
and the node was killed 220 ms after its last early result, or after 3 s.

| Crashes that undid a result older than 200 ms | Direct | Through proxies |
|---|---|---|
| Before the fix | 8 of 16 | 4 of 16 |
| After it | 0 of 16 | 0 of 16 |

**Cause.** A record behind the write in flight is written when the event loop handles that write's completion, which it did only at the end of a pass.
A pass handles every ready socket, and ran each query of 64 KiB or more on arrival.

**Fix.** A loop with a disk polls its completions, runs its deferred tasks and flushes after every 10 ms of a pass. Large queries are queued once the pass's requests
have taken 20 ms, since a single read from a proxy can complete many. Queueing alone would leave the decoding of all requests in one pass.

**Cost.** Queued large queries are copied, and count toward `max_queued_request_bytes`; not measured.

**Tests.** `EventBacklogTest.ConsecutiveDiskWritesFinishDuringALongPass`, `TransactionKnownBugTest.BurstOfLargeReadsDelaysALogWriteLittle`.
