# PD6: a broken link between two followers was healthy

**Found by** an independent model-run test of deployment and monitoring.

**How it showed.** `status --check` passed, and the stop of the primary's host then stopped the node.

**Cause.** Followers tested their links only during a hand-over.

**Fix.** `status` and the exporter send `ProbeLinks` to the followers of each node that has no other problem. Each connects to the node's other replicas, and a link that fails twice, for 1.5 s each, is a problem. Periodic probes were not chosen: their result is stale just when a rolling restart asks, and they cost an idle cluster connections.

**Cost.** Six short connections for each node of three replicas, in each `status` and scrape. A broken link delays the answer by 3 s. A follower that the tool itself does not reach is not tested.

**Test.** `test_broken_link_between_followers_is_a_problem`.
