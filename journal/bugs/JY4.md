# JY4: an old copy of an idle follower still overwrote the shared journal

**Found by** an independent model-run test of the fix of [COPY1](COPY1.md), before its release.

**How it showed.** A copy that was 30 s old destroyed another node's durable update, which was the first after that copy.

**Cause.** The link's name had the journal's position, which an idle journal keeps for ever.

**Fix.** The name has a counter that grows every 5 s, also while the journal is idle or the disk is full.

**Cost.** An idle follower with a grant renames one file and syncs its directory every 5 s.

**Test.** `test_old_copy_of_an_idle_follower_overwrites_no_journal`.
