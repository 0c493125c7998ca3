# UP1: `up` could return before the first election

**Found by** a full run of the tests: `test_salvage_reads_the_evidence_in_etcd` stopped a new cluster directly after `up`, and found no record in any replica.

**Cause, from reading.** `up` saw an unconfirmed manager, and asked again whether a majority of any node runs. A leader that was elected between the two questions calls each replica down until it has registered, so `up` concluded that other hosts were still to start. The 2.65 s before a first election ([WIT1](WIT1.md)) made the early return visible.

**Fix.** A report that has a leader shows no lack of replicas. The test also waits for a healthy cluster.

**Cost.** None.

**The same function** also waited to the timeout on a host with a majority of another node than node 0, although only node 0 confirms the managers of a new cluster. It now uses that rule.

**Test.** `OnlyNode0ConfirmsANewClusterAndALeaderNeedsNoConfirmation` and `test_first_up_succeeds_with_a_majority_of_another_node_than_node_0`.
