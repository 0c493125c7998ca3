# PX5, REP14: with proxies, a `primary_timeout` above 2 s was ignored

**Found by** independent model-run tests of the proxy and of replication.

**How it showed.** With `primary_timeout = "10s"`, a pause of 4 s caused a failover.

**Cause.** On a monitored stream, a follower used the fixed `follower_timeout` of 2 s. A pause of the whole host had a second path: the link between the proxies failed after 1.5 s, and closed the follower's stream.

**Fix.** A follower's timeout is at least `primary_timeout`, and the timeout of a link between hosts at least half of it.

**Cost.** None by default. With a `primary_timeout` above 2 s, processes leave another host's hung proxy only after half of it.

**Test.** `test_pause_below_a_long_primary_timeout_causes_no_failover`.
