# OY8: a node that 0.2.1 had forced never served after the upgrade

**Found by** an independent model-run test of the operator's tools, with the real 0.2.1.

**How it showed.** After `force-recovery --accept-data-loss` under 0.2.1, the upgraded node stopped with `data_loss`, and so did a restore of its backup.

**Cause.** 0.2.1 stored no loss acceptance. The replay of another node's log found a persisted LSN, and then the failure entry that ends below it.

**Fix.** The failure log recognizes an entry of those releases by its hash chain, and keeps that fact in a flag of the entry. A loss is accepted if the first entry that loses the record has the flag.
A later entry that loses more is still reported.

**Rejected.** A `term_id` of 0 also marks the entries of 0.3.0, which did stop a node after an unaccepted loss. An acceptance for all earlier ballots would hide a revert after the upgrade.

**Cost.** A loss by an old disk under 0.2.1 is not reported either: its entry is the same, and 0.2.1 had served on. 0.3.0 to 0.5.0 overwrite the hash chain, so a node that one of them has stopped can still need a salvage.

**Test.** `test_upgrade_after_forced_loss.py`, and `DurabilityTableTest.OnlyAnEntryWithAChainHashImpliesAnAcceptance`.
