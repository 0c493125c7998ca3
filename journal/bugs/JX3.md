# JX3: the journal of a follower that crashed just before its grant kept changing

**Found by** an independent model-run test of the host journal.

**How it showed.** The dead follower's directory referred to a file that the proxy wrote for ever, so it could not be copied.

**Cause.** The proxy tracked a follower from its grant to its retirement, but the directory refers to the file from before the grant until after the retirement.

**Fix.** The request carries the grant id, and the proxy tracks the follower from its offer. The follower retires only once its metadata has dropped the reference, and also after an offer that it has not used.

**Cost.** On a disk whose three syncs take over 500 ms, the end of a grant makes the proxy start a new file.

**Test.** `FollowerDelegateTest.FileOfAFollowerThatDiesBeforeItsGrantStopsChanging`, `JournalLinkTest.ReleaseEndsOnlyOnceTheMetadataHasNoReference`.
