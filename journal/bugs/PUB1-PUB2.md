# PUB1, PUB2: a full log pipe stopped a node, and a closed one killed its primary

**Found by** an independent model-run test of faults that users of other systems have reported.

**How it showed.** A healthy server logs nothing, so `status` stayed healthy. At the next restart of a follower, the primary blocked in `write`, or died of SIGPIPE.

**Cause.** The event loop wrote log lines to stderr itself.

**Fix.** A process that serves others and logs to stderr queues the lines for a thread that blocks all signals. Beyond 4,096 lines it drops them, and later logs their count. An exit or abort waits up to 1 s for the queue.

spdlog's asynchronous logger was rejected, because it loses the reason of an abort and waits for the pipe at exit. So was `poll` before each write, which races with the other writers of a shared pipe.

**Cost.** One idle thread per such process. Its lines have no color.

**Test.** `test_replica_serves_although_nobody_reads_its_log`.
