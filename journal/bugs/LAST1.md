# LAST1: killing one process ended another's writebacks, which then overwrote later writes

**Found by** an independent model-run test of the clients.

**How it showed.** During a node's pause of 1.5 s, a process was killed while it closed a file that another had mapped. The survivor's `msync` gave `EINTR`, or its `munmap` returned
before the stores were written. They then overwrote another mount's later, synced write in 24 to 27 of 40 pages.

**Cause.** On Linux 7.3, a writeback request names the thread that started it. The mount abandoned it like any request of a killed process, so the kernel took its pages for written.

**Fix.** Only `--timeout` ends a writeback.

**Cost.** A process that waits for a writeback cannot be killed until the node returns or the timeout expires. That breaks the promise that a waiting process can be killed, and stays a known issue.
The kernel's wait ends only with the reply, and after the reply `munmap` waits for nothing. Making `close` wait would still leave a `munmap` after `close`, so that was not built.

**Tests.** `test_a_killed_process_ends_no_writeback_of_another`. `test_a_process_that_waits_for_a_writeback_can_be_killed` is expected to fail.

**Outcome.** A writable shared mapping now fails with `ENODEV`, so no writeback exists. See [mount-without-dirty-pages.md](../mount-without-dirty-pages.md).
