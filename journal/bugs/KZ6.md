# KZ6: a client that closes with unsent output leaves its locks on healthy nodes (open)

**Found by** an independent model-run test of the fix of [BX5](BX5.md).

**How it shows.** One node is paused, and a client closes with several MB of multi-node updates in flight. Writes of those bytes on the other nodes time out until the paused node resumes, as after a crash of the client.

**Cause.** The revocations follow the unsent prepares, and the close writes only what fits without blocking.

**Fix.** None was tried. The close could run its loop, for a bounded time, until the links with revocations have drained.

**Test.** `test_close_with_unsent_output_keeps_no_lock`, an expected failure.
