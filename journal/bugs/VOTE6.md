# VOTE6: a broken link and a bad disk of the primary stopped a node

**Found by** an independent model-run check of the hand-over.

**Symptom.** (a) The two followers cannot reach each other, and the primary's disk stalls. It hands over, and its successor never serves.
(b) The primary has lost one follower, and its disk stalls or fills. The two connected followers were never elected.

**Cause.** The primary knows only its own links.

**Fix.** For (b), the manager starts the hand-over if the primary's disk is bad, a majority is healthy, and part of that majority has lost the primary.

For (a), each follower probes the other replicas while its primary asks for a successor. The manager starts that hand-over only once a follower
reaches a majority without the primary, and starts no failback meanwhile. Electing the old primary again would only have repeated the hand-over.

A primary that has also lost its manager link hands over without that test. So does one whose disk goes bad after a failback has begun.

**Cost.** A hand-over for a bad disk waits for one connection between the followers; not measured.

**Tests.** `PrimaryWithAStalledDiskAndOneFollowerIsReplaced`, `HandOverToFollowersWithABrokenLinkStopsNoNode` and
`FailbackOverABrokenLinkFromAStalledDiskStopsNoNode` of `ElectionLivenessTest`.
