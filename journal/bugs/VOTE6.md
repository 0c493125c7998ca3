# VOTE6: a broken link and a bad disk of the primary stop a node (partly open)

**Found by** an independent model-run check of the hand-over.

**Symptom.** (a) The two followers cannot reach each other, and the primary's disk stalls. It hands over, and its successor never serves.
(b) The primary has lost one follower, and its disk stalls or fills. The two connected followers were never elected.

**Cause.** The primary knows only its own links.

**Fix.** For (b), the manager starts the hand-over if the primary's disk is bad, a majority is healthy, and part of that majority has lost the primary.

(a) is open, and no fix was tried. The followers must test their links to each other before the hand-over. Electing the old primary again would only repeat it.

**Cost.** None.

**Test.** `ElectionLivenessTest.PrimaryWithAStalledDiskAndOneFollowerIsReplaced`. Expected to fail: `ElectionLivenessTest.HandOverToFollowersWithABrokenLinkStopsNoNode`.
