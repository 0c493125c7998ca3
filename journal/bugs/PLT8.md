# PLT8: the rollback alert misses a rollback that a failover follows (open)

**Found by** an independent model-run test of the package, etcd and monitoring.

**How it showed.** Prometheus stored only zeros after a real rollback.

**Cause.** `rollbacks_total` and `last_rollback_epoch` live only in the serving primary's memory, so a failback or a second crash resets both.

**Fix.** Not tried yet. The epoch belongs in the node's replicated state, and its metric should have only the `node` label.

**Cost.** None.

**Test.** `test_rollback_on_the_crashed_node_alone_is_counted`, with two crashes.
