# HOST1: raising `primary_timeout` by a rolling restart caused failovers

**Found by** an independent model-run test of the fixes for local users, root's commands and the proxy.

**How it showed.** An idle node failed over 12 times in 45 s while the hosts' settings differed.

**Cause.** The first fix of [PX5](PX5-REP14.md) raised `follower_timeout`, from which a primary derives its idle heartbeat.

**Fix.** Only the follower's own timeout is raised. The heartbeat keeps its interval.

**Cost.** None.

**Test.** `test_idle_primary_with_a_longer_timeout_keeps_its_followers`.
