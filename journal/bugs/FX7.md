# FX7: an existing inode on an unknown node gave `ESTALE` in an outage

**Found by** an independent model-run test of the file-system library.

**How it showed.** A client had missed `add-nodes`. With the cluster stopped, an inode on the new node gave `ESTALE` after 3 s.

**Cause.** The library took any refusal of a read on that node as proof that the node does not exist.

**Fix.** The group table decides. If it owns the address, the operation waits for the membership until its timeout.

**Cost.** An id outside the known nodes needs node 0 for its `ESTALE`.

**Test.** `MembershipTest.AFileOnAnUnknownNodeIsNotStaleWithoutAManager`.
