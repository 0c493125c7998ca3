# BX3: after the graceful stop of a sole replica, bytes of other nodes were unreadable

**Found by** an independent model-run test of rollbacks and in-doubt locks.

**How it showed.** Reads of up to four other nodes failed until the stopped node returned.

**Cause.** The primary closed its connections before its last sync. Nobody learned the final persisted LSN, and without a successor no failure entry settled its points.

**Fix.** An exiting primary refuses new updates, persists its log, and sends its watermark on every connection. Its peers pass that on to those who [ask](CY3.md).

**Cost.** A stop takes one sync longer. If that sync needs over 500 ms, or the followers have stopped first, the last points still wait for the restart.

**Test.** `SecondClientTest.GracefulStopLeavesTheBytesOfOtherNodesReadable` and `NodeWithoutAConnectionToAStoppedNodeLearnsItsWatermark`.
