# CZ6: a node's own checkpoint kept its early result unsynced beyond 200 ms

**Found by** an independent model-run test of the core.

**How it showed.** On disks with syncs of 42 ms and 2 MiB/s, an early result beside a checkpoint was not durable after 240 ms in 12 of 20 trials, and a power loss undid one.

**Cause.** Slow syncs of lazy records widened the checkpoint's window, on the assumption that the node then gives no early results. The primary does not measure those syncs, so it gave them.

**Fix.** That of [CZ4](CZ4.md): no sync of the log widens the window.

**Cost.** See CZ4.

**Test.** `CheckpointRateTest.SmallSyncsBesideACheckpointStayShort`.
