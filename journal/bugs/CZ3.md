# CZ3: after a reused ballot, a client called an update durable that no disk had ever had

**Found by** an independent model-run test of the core.

**How it showed.** A client was paused with an unsynced update. The node and the manager were reverted, used the same ballot again, and logged further records.
The client had the entries of both terms, but `wait_until_durable` succeeded, and a withheld result was delivered as durable.

**Cause.** A point was compared with watermarks only by its LSN, unless a later ballot had ended before it. The removal of a lost, ambiguous point also left an empty vector, which means durable.

**Fix.** A point that may belong to either of two histories is treated as possibly lost, before any pruning, and the client ignores the watermarks of such a ballot.
An early result then gives a data-loss error, and a withheld result or a durable call an unknown outcome.

**Cost.** An update that did survive on a node with two histories has an unknown outcome too. That node stops anyway.

**Test.** `ReusedBallotClientTest`.
