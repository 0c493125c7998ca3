# PLT8: the rollback alert missed a rollback that a failover followed

**Found by** an independent model-run test of the package, etcd and monitoring.

**How it showed.** Prometheus stored only zeros after a real rollback.

**Cause.** `rollbacks_total` and `last_rollback_epoch` lived only in the serving primary's memory, so a failback or a second crash reset both.
Their `address` label also gave each primary a new series, which had no increase.

**Fix.** The epoch is part of the node's replicated state, and its metric has only the `node` label.

**Cost.** One log record per rollback, and 4 bytes per checkpoint.

**Test.** `test_rollback_on_the_crashed_node_alone_is_counted`, with two crashes.
