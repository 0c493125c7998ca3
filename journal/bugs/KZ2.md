# KZ2: a replaced sole manager confirmed its old membership

**Found by** an independent model-run test of the fix of [JY3](JY3.md), on real processes.

**How it showed.** The manager's host was cut off, the manager was moved, and a node was enlarged. A client on the old host called the new space out of range.

**Cause.** The proof of leadership was a write of the managers' state, which a sole manager always completes.

**Fix.** Without etcd, voters that are half of some node must also return a later probe. One of them would have stored a move.

**Cost.** One round trip to the replicas of three nodes for an item outside the known nodes. While no node has half of its voters, such an item is aborted in place of invalid.

**Test.** `SingleConfigurationTest.ReplacedManagerMakesNoValidItemInvalid`.
