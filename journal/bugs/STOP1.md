# STOP1: a graceful stop ended its wait when a replica reconnected

**Found by** a rerun of the reproduction of a stop during a follower's copy.

**How it showed.** An outage in 1 of 29 completed runs, and later in 1 of 38. The logs of the second show 21.7 s, the time of the whole copy; the reported 9.9 s was the client's timeout.

**Cause.** The primary lost the copying follower and exited 34 ms later; its successor reached that follower after another 35 ms. `count_staying_replicas` took a replica that was connected to neither the manager nor the primary for stopped, so no majority seemed to stay. The connections closed 3 s after the proxies' link had returned, probably because the process replaced its direct connections. No log confirms that, but the trace of [SIM6](SIM6.md) has such a replacement.

The stopping replica made the same mistake when its own connections closed: without a manager and without its peers, it exited at once.

**Fix.** For `reconnect_timeout` (750 ms), the manager counts a replica that disconnected without stopping as staying. The stopping replica keeps waiting until another attempt to reach its manager has failed.
A longer absence still counts as a crash: nothing tells the two apart.

**Cost.** A stop just after another replica's crash takes up to 750 ms longer. One just after the leading manager's exit waits for one round of connection attempts, or for `manager_timeout` (2 s) if a manager's host is silent. One byte per report.

**Test.** In `GracefulStopTest`: `PrimaryServesWhileARecoveringFollowerReconnects`, `PrimaryKeepsWaitingAfterAResetOfItsOwnConnections` and `FollowerKeepsWaitingAfterAResetOfItsOwnConnections`.
