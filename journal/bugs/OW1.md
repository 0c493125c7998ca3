# OW1: a repeated `down` interrupted a repair from memory

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A `down` was interrupted during the repair of a sole replica, and run again. It exited with 0, and 1.1 GiB of the node were lost.

**Cause.** `down` sent a second SIGTERM, which ends a server at once.

**Fix.** A stopping server holds a second lock of its lock file, and `down` sends such a server no further SIGTERM. A replica that verifies or repairs its files ignores a second signal from anywhere.

**Cost.** Only SIGKILL ends a repair.

**Test.** `test_down_waits_beyond_its_timeout_for_a_repair_from_memory`, `test_down_does_not_interrupt_a_stop_that_has_begun`. Its first version also passed without the fix; it now pauses the other servers, so that the stop outlasts the start of `down`.
