# TRACE1: updates with many overlapping integers depose a healthy primary (open)

**Found by** an independent model-run test of recorded histories, on a very busy machine.

**How it showed.** Eight concurrent updates with 65,000 add and maximize items at consecutive offsets caused 1 to 4 elections in 25 s.

**Cause.** Overlapping integers are not merged, so each update took about 0.45 s. It was too small to be announced to the followers.

**Fix.** Each such item counts as 512 bytes in the announcement. The step itself is as long as before ([KB27](KB27-PR3-PR4.md)).

That was not enough. The reproduction passed once, and then failed in four of four runs of an independent check (FLOW3). An untested lead is that the announcement
covers one request, while one pass can apply the decisions of eight.

**Cost.** After such an update, a silent primary is detected up to 0.6 s later.

**Tests.** `IntegerItemsTest.FollowersAllowTimeForManyOverlappingIntegers`. Expected to fail: `IntegerItemsTest.AnnouncementCoversAllOpenUpdates`.
It shows that the announcement covers one request, but not that this causes the elections.
