# PAST1: `replace` could leave a node without a quorum while a restarted replica truncated its log

**Found by** an independent model-run check of the fix of [RING1](RING1.md).

**How it showed.** A former primary's disk stalled during the truncation, and a follower was down. `replace` of the former succeeded, and left one copy.

**Cause.** A restarted replica is recovering, and so was still exempt from the check.

**Fix.** A replica reports its truncation, and is not exempt during it.

**Cost.** One field of the status.

**Test.** `TruncatingReplicaTest`.
