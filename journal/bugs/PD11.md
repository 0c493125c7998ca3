# PD11: durable reads of several nodes were counted as early

**Found by** an independent model-run test of deployment and monitoring.

**How it showed.** 100 durable reads of two nodes gave 200 samples of `request_duration_seconds{ack="early"}`.

**Cause.** The label followed `Prepare::await_persistence`, which is false if the client waits for durability after the votes, or has expedited them.

**Fix.** `Prepare::is_durable_without_wait` marks those requests. It is a further presence bit at the end of the compact encoding, so the votes in older logs decode unchanged.

**Cost.** Up to 2 bytes in such a request.

**Test.** `test_durable_reads_of_several_nodes_are_labeled_durable`.
