# W15: a primary that only the clients cannot reach is never replaced

**Status.** Open. No fix has been attempted yet.

**Found by** a review of the documented limits against the promises.

**Symptom.** The clients lose their links to the primary, which still reaches the servers. Nothing commits while the
links are broken.

**Cause.** Only the followers' reports of a lost primary start a failover.

**Possible fix, untested.** Relay requests through a follower. A failover on a client's report would let one client with
a broken link depose every primary.

**Test.** Expected to fail: `ElectionKnownBugsTest.PrimaryThatNoClientReachesIsReplaced`.
