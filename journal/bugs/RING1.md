# RING1: `replace` could leave a node without a quorum while a voter truncated its log

**Found by** an independent model-run check of recorded histories, as a lead from reading. It is a remainder of [OP1](OP1.md).

**How it showed.** One of three replicas was down, and a deposed primary was truncating its log. The manager approved that replica's replacement, which left one copy of the node.

**Cause.** A running replica that is not intact needed no check, and a voter reports that during a truncation.

**Fix.** Only a recovering replica is exempt. That left [PAST1](PAST1.md).

**Cost.** None.

**Test.** `TruncatingReplicaTest`.
