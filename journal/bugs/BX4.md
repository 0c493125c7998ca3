# BX4: a paused coordinator's lock stayed while another node loaded its image

**Found by** an independent model-run test of rollbacks and in-doubt locks.

**How it showed.** A read of a healthy node waited for 12 s.

**Cause.** Each step of the log reran the prepare that awaited a chunk, and reset its `stage_time`. Polls took that for progress, and never aborted it.

**Fix.** Consecutive waits for resources keep the time of the first. The read now waits for milliseconds.

**Cost.** An attempt that blocks a request on another node is retried if it waits for resources for over 20 ms.

**Test.** `ResolutionTest.LogProgressIsNoProgressOfAPrepareThatAwaitsAResource`.
