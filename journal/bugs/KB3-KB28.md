# KB3, KB28: a crash that stays unexplained, and failed operations under saturation

Both were listed by a model-run review of the measurements of release 0.3.0.

**KB3 is undecided.** Two replicas once crashed in `Executor::admit_prepare`, in a binary that was [built during a rebase](../host-links.md).
69 overload runs under AddressSanitizer did not repeat that, nor did 16,594 inputs of the `client_message` fuzzer. The function uses a client's offsets before
their validation only for prefetches, which are limited to the image and cannot fault.

**KB28 is reproduced at a smaller scale, and is saturation.** One [run of 200 nodes](../baseline.md#release-030) had 224,488 failed operations without a fault, while it completed 228,000 of 300,000 offered updates/s.
12 nodes and 120 clients on two shared cores completed 20,080 of 30,000 per second, and reported 18,054 errors in 20 s. The clients logged one timeout. All errors were counted as `create`,
the kind for arrivals that `bench` has not started one timeout after the end of the run. All answers were right, and the rate did not collapse. At 200 per second nothing failed.
The original run was not repeated.

**Fix, cost and test.** None.
