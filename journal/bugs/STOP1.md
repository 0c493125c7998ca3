# STOP1: a graceful stop ends its wait when the copying follower reconnects (open)

**Found by** a rerun of the reproduction of that scenario.

**How it showed.** An outage in 1 of 29 completed runs, and later in 1 of 38. The logs of the second show 21.7 s, the time of the whole copy; the reported 9.9 s was the client's timeout.

**Cause.** The primary lost the copying follower and exited 34 ms later; its successor reached that follower after another 35 ms. `count_staying_replicas` takes a replica that is connected to neither the manager nor the primary for stopped, so no majority seems to stay. The connections closed 3 s after the proxies' link had returned, probably because the process replaced its direct connections; no log confirms that.

**Fix.** None was tried. The manager would have to count a replica that disconnected without stopping for a grace period, which delays a stop after a crash.

**Cost.** None.

**Test.** `GracefulStopTest.PrimaryServesWhileARecoveringFollowerReconnects`, an expected failure.
