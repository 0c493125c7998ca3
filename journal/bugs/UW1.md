# UW1: a replacement hides a reverted host (open)

**Found by** an independent model-run test of the fix of [RW1](RW1.md).

**How it shows.** The manager moves away from host A, and B and C commit an update. C is emptied, B is reverted, and all start. Node 0 rightly waits. After `replace --host B --node 1 --with D` of an idle node, node 0 serves the old bytes, and `status` is healthy.

**Cause.** `has_node_with_half_of_copies` looks only at a node's current addresses, so node 1 proves the managers current once it has left B.

**Fix.** None was tried. The mark could belong to the node in place of the host, or `replace` could need `check_managers_unreplaced`.

**Test.** None.
