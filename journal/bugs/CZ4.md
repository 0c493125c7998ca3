# CZ4: one node's background writes let a power loss undo old early results of another

**Found by** an independent model-run test of the core.

**How it showed.** On a shared disk of 4 MiB/s, one node got durable updates of 300 KB. Each needs 75 ms, but took up to 5.5 s, and a power loss undid an idle node's early result after 300 to 400 ms.

**Cause.** After two log syncs above 60 ms, a [window](../background-write-window.md) could take four times their latency. The next sync waited for that window, so each window enlarged the next.

**Fix.** A window may take 40 ms, or half the disk's fixed latency, more than that latency. Only a window of one block raises that estimate, and above 60 ms only if the log's small frames are as slow.
Beside slow frames, a window has at least the bytes that the log writes in 40 ms. In the same run, updates then took at most 224 ms, and the early results were durable within 169 ms.

**Cost.** Checkpoints get a smaller share of a disk that the log saturates, so updates reach the limit of the replay sooner.

**What remains.** The windows of several writers on one disk add up, and each can take the others' for fixed latency. No run has lost an old result that way.

**Test.** `CheckpointRateTest.SlowFramesDoNotEnlargeTheWindow`.
