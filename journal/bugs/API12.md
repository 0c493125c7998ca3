# API12: a write on a healthy node took blocks on an unavailable one

**Found by** an independent model-run test of the clients.

**How it showed.** With one node stopped and the other 80% full, one of eight writers got `EIO` after its timeout.

**Cause.** After three lost claims, each block came from a random node, without a check that it serves.

**Fix.** Such an attempt uses one node that has just answered a read, as a new directory does. A node that is really full still passes on to the next one, even if that is down.

**Cost.** One read per such attempt.

**Test.** `NearlyFullNodeTest.BlocksComeOnlyFromNodesThatServe`.
