# STOP1: one graceful stop during a follower's copy caused an outage (open)

**Found by** a rerun of the reproduction of that scenario.

**How it showed.** An outage of 9.9 s in 1 of 29 completed runs, and in none of 13 on 0bac855.

**Cause.** Unknown. The logs were not kept.

**Fix.** None was tried.

**Cost.** None.

**Test.** None.
