# REP11: a new primary without its manager link was never replaced

**Found by** an independent model-run test of replication and the managers.

**Symptom.** The link broke between the promotion and the failure entry. Nothing committed while it was broken.

**Cause.** The primary serves only after it receives that entry. Its followers reported that they had a primary, so no election started.

**Fix.** Such a primary requests a [hand-over](KB21.md) through its followers. The manager cannot decide this alone: once the entry is stored, a
primary that has missed it looks like one that serves.

**Cost.** The node waits until the primary gives up its manager connection, 2 to 3 s.

**Test.** `ElectionLivenessTest.NewPrimaryThat*`.
