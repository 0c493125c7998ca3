# CY3: a client that was cut off from one node could not read durable bytes of another

**Found by** an independent model-run test of the core under faults.

**How it showed.** Beside updates of nodes 0 and 1, reads of node 0 timed out on a client that could not reach node 1.

**Cause.** The reply inherited a point of node 1, and the client watched it only on its own link to that node.

**Fix.** While a watch is pending on a silent link, a client or primary asks the other nodes for a proven watermark: up to 16 of them per interval, which is 30 to 500 ms for a client, and 500 ms for a primary.

**Failed attempt.** At first every node answered. Clients then called updates durable whose node had since returned on an old disk, and three tests of lost dependencies failed. A node now answers only while it is connected to the node in question, or after its graceful stop.

**Cost.** The first such read waits for about 1 s, until the link counts as silent, and later ones for 30 ms per 16 connected nodes.

**Test.** `SecondClientTest.ReadOfAReachableNodeNeedsNoLinkToTheNodeOfAnInheritedPoint`, `test_unreachable_dependency.py`.
