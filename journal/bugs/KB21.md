# KB21: a failback stopped a node if the manager could not store the ballot

**Found by** the promise check, and reproduced by an independent model-run test of replication and the managers.

**Symptom.** The only manager started a failback, and then crashed or could not sync. Three healthy replicas committed nothing.

**Cause.** `HandOver` was sent before the next ballot was stored.

**Fix.** Every hand-over goes through `NodeSupervisor::request_hand_over`. It polls a quorum, stores the ballot and only then sends
`HandOver`. It announces the ballot once the primary has resigned, so that the followers first get the whole log.

From `HandOver` on, this is an election. If all managers fail before its failure entry, one sync of the replicas and one of
the managers later, the node waits for a manager as in any election: the old primary is fenced, and no primary may serve
without an entry. Only giving up automatic failbacks would close that interval.

**Why the rest cannot be fixed.** The successor has reported the end of the old log, and then the managers fall silent. In one run they had stored the entry and sent it
to another node or a client, which now takes every later record of the old ballot for lost, so the old primary must not resume. In the other they had not, and later give
that epoch to another entry, so the successor must not serve with it. The node's replicas have the same messages in both runs. Storing the entry first would not help,
because it contains the end of the old log, which is known only once the primary has stopped.

**Cost.** One more round trip before a hand-over, during which the primary serves. A stopping manager finishes the hand-over first.

**Test.** `ElectionLivenessTest.PrimaryServesWhileTheBallotOfAFailbackIsNotStored`,
`ElectionLivenessTest.StoppingManagerFinishesAFailbackWhoseBallotIsBeingStored`. For that interval:
`FailbackCrashTest.NodeServesIfTheManagerCrashesAtAFailback`.

**Outcome.** A failback now starts only while the managers could lose another member, so one failure in that interval stops no node. On etcd the managers do not see each other, so the primary reports how many answer its probes. The cost is that a cluster with one manager never moves a primary back, and that the tests which waited for a failback needed three managers. If a majority of the managers fails within the interval, the node still waits for them, as in any election (`NodeServesIfMostManagersCrashAtAFailback`, an expected failure).
