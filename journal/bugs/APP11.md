# APP11: an idle client gave `ESTALE` for a live file on an added node

**Found by** an independent model-run test of the clients.

**How it showed.** A client without a background thread had not polled since `add-nodes`, and got the file's id from another client.

**Cause.** The library took an address outside the nodes that the client knew for invalid.

**Fix.** Before it reports such an error, it reads that address, which makes the client ask for the membership. If the address then exists, the operation starts again.

**Cost.** One more exchange for an id or a damaged pointer outside the cluster.

**Test.** `MembershipTest.AFileOnAnAddedNodeIsNotStale`.
