# DONE3: `replace` could leave a node without a quorum while a replica aborted an import

**Found by** an independent model-run check of the fix of [PAST1](PAST1.md).

**How it showed.** A copying follower's disk stalled, and the primary was killed. `replace` of that follower succeeded, although only one other replica ran.

**Cause.** Until it has reopened its old copy, the replica is recovering and not intact, which exempts it from the check.

**Fix.** None was tried in 0.4.0. It could report that reopening as it reports a truncation.

**Test.** `ReplicaThatAbortsAnImportIsNotReplacedWithoutAMajority`.

**Outcome.** Fixed after 0.4.0: the rule has no exemption, so the state of the replaced replica cannot allow a replacement. See [membership-without-overrides.md](../membership-without-overrides.md).
