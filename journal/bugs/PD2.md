# PD2: the exporter reported canceled nodes as down

**Found by** an independent model-run test of deployment and monitoring.

**How it showed.** An exporter that had started during a plan gave 503 after `add-nodes --cancel`, until its restart.

**Cause.** It adopted a changed cluster file only if the managers differed.

**Fix.** It also adopts a file whose nodes have changed.

**Cost.** None.

**Test.** `test_exporter_forgets_canceled_nodes`.
