# MX4: renames that waited for a node blocked all other renames between directories, for one timeout each

**Found by** an independent model-run test of the mount.

**How it showed.** With `--timeout 6s` and three such renames, one that needed only a healthy node took 18.1 s.

**Cause.** The kernel holds one mutex of the mount during each rename between directories, and each request had a whole timeout.

**Fix.** If a request has timed out between a thread's permission check and its next lookup, that interval counts towards the thread's timeout. Each queued rename then takes about 0.4 s more, and the same case takes 5.5 s.

**What remains.** The first rename still blocks the others. Only its reply releases the mutex, and the kernel repeats a call only once. Outside the mount's PID namespace the timeouts still add up.

**Cost.** A call that has waited a whole timeout for a lock of the kernel gets only 250 ms for each read, and 2 s for a rename.

**Test.** `test_the_timeouts_of_renames_between_directories_do_not_add_up`, `test_a_rename_that_waits_for_a_node_delays_no_other`.
