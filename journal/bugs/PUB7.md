# PUB7: the mount aborted when it could not start a thread

**Found by** an independent model-run test of failures that other systems have reported.

**How it showed.** Under a limit of its address space, a change of a mapped file ended the mount with SIGABRT.

**Cause.** Each invalidation started a thread, and nothing caught the `std::system_error`.

**Fix.** A pool runs the notifications. Its first thread starts with the mount. If no further one can start, a notification waits.

**Cost.** Idle threads stay, as many as notifications have run at once.

**Test.** `test_a_mount_that_cannot_start_a_thread_refreshes_a_mapping`.
