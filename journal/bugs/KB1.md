# KB1: a forced recovery lost a durable update although two of three disks were intact

**Found by** an independent model-run test of the operator's commands.

**How it showed.** All hosts crashed right after a durable update of two nodes. Two of three returned, and `force-recovery` aborted the update.

**Cause.** Every forced recovery appended a loss acceptance, under which open votes abort, since the lost records may hold their revocation.

**Fix.** The acceptance aborts open votes only if fewer than half of the replicas have a usable copy, or if a witness knows more than the best log. Half of the copies intersect every majority, so one of them has each persisted record, revocations included. A forced election now also polls the other nodes, and waits until every answering replica with a copy is fenced. Before, a better log that answered 20 ms late was left out and then truncated.

**What no fix can decide.** With one disk of three, the abort stays. In one run, replica A holds a vote, and the client has the durable result. In another, A holds the same vote, B and C persist its revocation, and the client has an abort. B and C then lose their disks before their next report. A's log and the managers' state are identical in both runs.

**Cost.** The recovery trusts those disks to be current, as `replace` does, unless the operator passes `--old-disks`; see [FORCE1](FORCE1-FORCE2.md). One more poll per forced recovery; not measured.

**Test.** `ForcedRecoveryTest.IntactMajorityKeepsAnUpdateWhoseVotesAreOpen` and `ElectionWaitsForASlowReplicaWithABetterLog`.
