# PD12: the smallest `max_buffer_bytes` stopped an idle cluster

**Found by** an independent model-run test of deployment and monitoring.

**How it showed.** With 64 KiB, `status --check` failed 50 of 50 times, and a node did not commit.

**Cause.** The smallest message occupies a chunk of 16 KiB, so a message on each of five connections exceeded the limit and closed one. A higher fixed minimum would fail in a larger cluster.

**Fix.** No connection is closed for memory while the buffers hold at most 32 KiB for each connection. The minimum is 1 MiB, which holds the messages of a catch-up.

**Cost.** A file with a value below 1 MiB is refused. The 32 KiB for each connection replace a smaller `max_buffer_bytes`; the default exceeds them below 65,536 connections.

**Test.** `test_smallest_buffer_limit_serves`, `TransportTest.SmallMessagesOnManyConnectionsCloseNone`.
