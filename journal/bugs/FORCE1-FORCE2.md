# FORCE1, FORCE2: a forced recovery took two old disks for current ones (FORCE1 remains without a witness)

**Found by** an independent model-run test of the fixes of forced recovery.

**How it showed.** FORCE1: with one disk from a snapshot, and another that had crashed between a vote and its revocation, an aborted update committed. FORCE2: after a recovery from two reverted hosts, old clients kept their data-loss errors, and the node stopped when the third host returned, until the command was repeated. 0.3.0 has neither.

**Cause.** The first fix of [KB1](KB1.md) appended no loss acceptance if half of the copies were usable and no running witness objected. One marker had two effects, and KB1 needs to omit only the second: it overrides witnesses, and it aborts undecided updates.

**Fix.** Every forced recovery appends an acceptance, which now has a scope. The narrowest overrides witnesses, and has clients and resolvers ask every participant, as in [REC3](REC3.md) and [REC4](REC4.md). An attempt whose votes all still exist then commits. A resolver counts only answers from its own failure epoch, so that all participants decide by the same scope. `force-recovery --old-disks` selects the widest scope, under which those attempts abort. A client also repeats its aborts after a reconnection, which closes the votes that a partition had left open (TERM8, from an independent model-run test of this fix).

**What no fix can decide.** Without `--old-disks`, FORCE1 remains. In one run, replicas A, B and C hold a vote, the client gets its durable result, everything crashes, and B and C return. In another, C crashes, B gets a snapshot, A and B persist a revocation, the client gets an abort and reaches no other participant, A is lost, and B is reverted. All surviving state is identical, and the first run needs a commit, the second an abort. Only the operator knows of the snapshot. The default serves the first run, which takes only a power loss.

**Failed attempt.** Aborting open votes by default fixed the second run, and lost the durable update of the first (`IntactMajorityKeepsAnUpdateWhoseVotesAreOpen`).

**Rejected.** Refusing every command without an explicit choice would break existing runbooks, also after a plain power loss. Reporting an abort only once the managers have stored the revocation's LSN puts them on the commit path, and does not help if they share the reverted and the lost host.

**Cost.** A recovery that loses nothing now also revokes the updates in flight, which then need an answer from all their participants. Not measured.

**Tests.** `ForcedRecoveryTest.RecoveryFromTwoOldDisksAcceptsTheLoss`, `AcceptanceScopeTest`, `ReconnectedClientClosesTheVotesOfARevokedAttempt`, and `LostRevocationTest.AbortedUpdateDoesNotCommit`, whose case without the option is an expected failure.

**Outcome.** Forced recovery is [deleted](../restart-rule.md). `minitx resume` refuses a copy below its watermark (`ResumeIsRefusedBesideARevertedCopy`), and a best log below a witnessed LSN. Without any witness of the revert, the two runs above remain equal.
