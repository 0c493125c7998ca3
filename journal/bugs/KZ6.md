# KZ6: a client that closed with unsent output left its locks on healthy nodes

**Found by** an independent model-run test of the fix of [BX5](BX5.md).

**How it showed.** One node was paused, and a client closed with several MB of multi-node updates in flight. Writes of those bytes on the other nodes timed out until the paused node resumed, as after a crash of the client.

**Cause.** The revocations follow the unsent prepares, and the close wrote only what fitted without blocking.

**Fix.** The close keeps each connection that has revocations or unsent output until its node closes it, which the node does at the `Disconnect`. The coordinator is destroyed first, so nothing is retried meanwhile.
A close within a callback of a client without a background thread cannot run the loop, so the call that runs the callback waits instead.

**Second fix (LW1).** An independent model-run test on a link of 2 Mbit/s found that the close gave up while the socket was still sending. A reply now counts as progress too.

**Still open (RW5).** If one request takes a link several seconds, or the node stalls, the close still gives up, and its locks stay as after a crash. `SIOCOUTQ` would show the progress of a direct connection; that is not built.

**Cost.** Such a close takes a round trip more, and 1 to 2 s if one of those nodes is silent.

**Tests.** `test_close_with_unsent_output_keeps_no_lock`, and `test_close_beside_a_stalled_node_keeps_no_lock`, an expected failure. The second fix was checked only with the finder's script.
