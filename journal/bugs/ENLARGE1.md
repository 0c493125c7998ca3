# ENLARGE1: `enlarge` was refused after the descriptor limit of a sole replica was lowered

**Found by** the promise check's scenario `enlarge_nodes`, and diagnosed by an independent model-run test.

**How it showed.** Silent connections held the four spare descriptors, and the replica accepted nothing more.

**Cause.** The listener closed unidentified connections only at the reserve that it had computed at its start.

**Fix.** On `EMFILE` it closes the oldest unidentified connection that is 1 s old.

**Cost.** None.

**Test.** `test_silent_connections_block_no_command_at_a_lowered_limit`.
