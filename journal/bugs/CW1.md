# CW1: a replaced replica was no witness of a loss

**Found by** an independent model-run test of the core, on real processes.

**How it showed.** After an undetected revert, `resume` and `replace`, the disk with the lost update returned. Its replica exited as no member, and the node kept serving old bytes.

**Cause.** The leader read the persisted LSN only from the report of an attached replica.

**Fix.** It also takes that of a replaced or superseded one, and stores it before the refusal. Such a replica is still not polled for the LSNs of other nodes.

**Cost.** None.

**Test.** `SingleConfigurationTest.ReplacedReplicaIsAWitnessOfALoss`.
