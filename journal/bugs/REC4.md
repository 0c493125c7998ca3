# REC4: after a forced recovery, healthy nodes decided one update differently

Found by an independent model-run test of forced recovery.

**Symptom.** Node 1 held node 0's sealed vote in its tally. Node 0 was forced and aborted the attempt, and the client was told so.
Node 1 then got its last vote, and committed.

**Cause.** Only the forced node followed the rule "commit only if a participant has committed". The others still committed on
votes, or on a late decision. They also aborted on the word of a forced node that had lost its vote, although one of them had
committed.

**Fix.** The rule holds on every participant from the moment at which it has the acceptance and the forced node's failure entry.
It restarts its tally, ignores commit decisions, and answers "unknown", as does a forced node without a record. A resolver aborts
only when all have answered so, and S9 makes sure that they know the rule by then. A commit is reported only once its record is
persisted, because the votes no longer imply it.

**Cost.** Such an attempt keeps its locks until all participants answer, or one has decided.

[NODE1](NODE1-NODE5.md) covers the commits that depend on a lost point.

**Tests.** `AcceptedLossTest`.
