# DONE2: the old disks of one node made intact nodes undo a part of a durable multi-node update

**Found by** an independent model-run check of the fix of [PAST2](PAST2.md).

**How it showed.** A durable update overwrote an early one of nodes 0 and 1. All servers crashed within 20 ms, or 200 ms with the link of those nodes cut, and node 0 returned on old disks. Only node 1 lost writes of the later update, and `status` was healthy.

**Cause.** From reading: a client's `DurableNotice`, or its decision without persisted points, takes effect without a logged watermark. No node is then a witness, as in [KB7(a)](KB7.md), and only node 1 still has the lost point.

**Fix.** None was tried. Logging the points of a retired commit as watermarks would make the node a witness, on a client's word.

**Test.** `OldDiskOfAnotherNodeTearsNoWideUpdate`, an expected failure.

**Outcome.** Fixed by [proven watermarks](../proven-watermarks.md). A decision, a vote or an outcome alone could also omit the point. `InheritedPointTest` and `SharedPointsTest` replace the test above.
