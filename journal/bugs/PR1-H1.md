# PR1, H1: an outcome stayed unknown after a disconnection of 0.1 s

Found by independent model-run tests of the protocol and of recorded histories.

**Symptom.** A failover lost a client's first update of a node. If another client used the new primary and closed before the
first returned, the first was told for good that it had been disconnected for longer than `client_expiry`.

**Cause.** The node remembers only the highest token of any outcome that it dropped unconfirmed, and answers "unknown" for lower
tokens of clients that it does not know. The failover had lost the first client's arrival record, and the close of the second
counted as an expiry, with a token of the new ballot.

**Fix.** A close confirms all the client's outcomes before the node forgets it. A closing client with an undecided update stays
until `client_expiry`, because that update may still add an outcome. Only a real expiry now raises the token, and on a new primary
none occurs before `client_expiry` has passed. Holding the welcome until the arrival is synced would also work, but would add
a sync to each first request.

**Cost.** One more lazy record per close and node.

**Tests.** `ClientExpiryTest`.
