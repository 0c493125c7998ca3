# KB30: a client with a lost backup marker was refused, and some outcomes stay unknown

Listed among the known limits of 0.3.0 by a model-run review.

**Symptom.** After the managers lost their state, a client could hold a backup's marker that no server had. Nodes refused that client
until enough failovers had raised the failure epoch to the marker.

**Cause.** A node takes no failure entry from a client, and ignoring a marker would break a running backup's cut.

**Fix.** If a subscriber's epoch is still ahead after 5 s, and every node has reported, the leading manager appends markers up to it.
A marker concerns no node. Each leader appends at most 64, because the client's epoch is unverified.

**Cost.** A false epoch can add those 64 entries.

**Tests.** `LostMarkerTest`.

**What remains.** An outcome stays unknown once its client has been disconnected for `client_expiry`. A dead client and a disconnected
one look the same to the node, and keeping every dead client's outcomes would fill its bound on retained bytes for good.
A session also remembers only its last 65,536 unknown outcomes, for the same reason: an application that will ask later and one that
never asks make the same calls until then, and the second must not exhaust its memory. Neither limit gives a wrong outcome.
Expiring clients only when the node needs the space would make the first rarer, but not remove it. That is untried.
`TransactionKnownBugTest.OutcomeIsKnownAfterALongDisconnection` is expected to fail.
