# TRACE1: updates with many overlapping integers deposed a healthy primary

**Found by** an independent model-run test of recorded histories, on a very busy machine.

**How it showed.** Eight concurrent updates with 65,000 add and maximize items at consecutive offsets caused 1 to 4 elections in 25 s.

**Cause.** Overlapping integers are not merged, so each update took about 0.45 s. It was too small to be announced to the followers.

**Fix.** Each such item counts as 512 bytes in the announcement. The step itself is as long as before ([KB27](KB27-PR3-PR4.md)).

**Cost.** After such an update, a silent primary is detected up to 0.6 s later.

**Test.** `IntegerItemsTest.FollowersAllowTimeForManyOverlappingIntegers`.
