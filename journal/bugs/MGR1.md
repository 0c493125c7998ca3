# MGR1: `replace` on both sides of a partition split a node of two replicas

**Found by** an independent model-run test of the managers.

**Symptom.** With one manager and two replicas, each side replaced the other host without an override, and both
acknowledged durable writes. The fixes of OP2 and OP5 had introduced this.

**Cause.** Half of a node's replicas could approve the move of the only manager, while the other half could approve a
replacement by the old one.

**Fix.** The move needs a majority of each node.

**Cost.** With two replicas, replacing the host of the only manager needs `--accept-data-loss`.

**Test.** `test_only_manager_does_not_move_with_one_of_two_replicas`.
