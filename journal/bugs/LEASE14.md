# LEASE14: an expired mount got no new lease while an unrelated node was down

**Found by** an independent model-run test of the leases, before their release.

**How it showed.** Seconds after it ran again, its mapping still missed writes that had returned.

**Cause.** It renewed its open files one after another, and waited at the first one on that node.

**Fix.** It begins with the nodes that answer a probe.

**Cost.** 250 ms per unavailable node.

**Test.** `test_an_expired_mount_renews_its_leases_while_another_node_is_down`.
