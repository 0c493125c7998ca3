# KZ6: a client that closed with unsent output left its locks on healthy nodes

**Found by** an independent model-run test of the fix of [BX5](BX5.md).

**How it showed.** One node was paused, and a client closed with several MB of multi-node updates in flight. Writes of those bytes on the other nodes timed out until the paused node resumed, as after a crash of the client.

**Cause.** The revocations follow the unsent prepares, and the close wrote only what fitted without blocking.

**Fix.** The close keeps each connection that has revocations or unsent output until its node closes it, which the node does at the `Disconnect`. The coordinator is destroyed first, so nothing is retried meanwhile.
A close within a callback of a client without a background thread cannot run the loop, so the call that runs the callback waits instead.

**Second fix (LW1).** An independent model-run test on a link of 2 Mbit/s found that the close gave up while the socket was still sending. A reply now counts as progress too.
If one request takes a link over a second, the close can still give up, and its locks then stay as after a crash.

**Cost.** Such a close takes a round trip more, and 1 to 2 s if one of those nodes is silent.

**Test.** `test_close_with_unsent_output_keeps_no_lock`.
