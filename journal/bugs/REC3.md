# REC3: after a forced recovery, one `execute` was applied twice

Found by an independent model-run test of forced recovery.

**Symptom.** Resolvers committed an update of nodes 0 and 1 while its client was cut off. Node 0 was then forced from a log
without it. The returning client retried, and node 1 applied the update again.

**Cause.** The client took each of three signs as proof that no participant keeps an attempt: one participant's "aborted", a lost
point in its tally, and a lost point of a result that awaited durability. A forced recovery can lose a persisted vote, after which
none of them is a proof.

**Fix.** When a client learns of a loss acceptance, it asks every participant of each open update for its final outcome. It retries
only if all have aborted, reports a commit only if all have committed, and otherwise reports an unknown outcome. So does a
result whose lost points are all under an acceptance. Letting only the forced node answer "unknown" would not be enough: a
healthy node that has undone the commit answers "aborted" too.

**Cost.** A forced recovery revokes the updates that are in flight at that moment, on all nodes, and each then needs an answer from
all its participants. Not measured.

**Tests.** The four tests of `ClientOutcomeTest` with a forced node.
