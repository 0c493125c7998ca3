# REP11: a new primary without its manager link is never replaced

**Status.** Open. No fix has been attempted yet.

**Found by** an independent model-run test of replication and the managers.

**Symptom.** The link breaks between the promotion and the failure entry. Nothing commits while it is broken.

**Cause.** The primary serves only after it receives that entry. Its followers report that they have a primary, so
`NodeSupervisor::advance` cancels the election timer.

**Possible fix, untested.** Repeat the election until a primary has received its entry.

**Test.** Expected to fail: `ElectionKnownBugsTest.NewPrimaryThatLosesItsManagerLinkIsReplaced`.
