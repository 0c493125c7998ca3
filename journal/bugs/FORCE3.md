# FORCE3, KB7(d), LATE1, ADM2: two primaries served in one ballot, and their records were taken for the same

**Found by** independent model-run tests of forced recovery, old disks and restores, and a review of the documented limits.

**How it showed.** FORCE3: two forced recoveries both took ballot 4,098, and about 304 of 500 durable updates of the second vanished when a replica of the first returned. LATE1: the same after a revert of the whole cluster, when one current disk returned. KB7(d): a client that was idle during such a revert noticed no loss. ADM2: neither did a node that had missed a repeated restore.

**Cause.** Logs and failure entries were compared by LSN alone. No manager can know every issued ballot once disks are lost or reverted.

**Fix.** Each primary writes a random term id into the record that starts its ballot, and the manager copies it into the failure entry.

- Logs match only before the first ballot in which their terms differ.
- Two entries with one ballot and different ids are a data loss for every process that holds both. The node stops until a recovery is forced.
- Ballots do not order diverged histories. If two logs have different terms in one ballot, or one has a forced term that did not know of the other's last term, an election keeps the history of a majority of the replicas. Without one it waits until the operator has emptied directories. Until then no primary overwrites such a log.
- A recovery from disks that seem current skips 1,024 ballots, and any other 4,096. A later recovery can miss an earlier one only after the loss of a disk, so it usually gets the higher ballot, and the node need not stop at all.

**Failed attempt.** Without a majority, the first version excluded only the two diverged replicas. A lagging third one then won, and lost the updates of both histories. [Further gaps](TERM2-TERM4-TERM5-TERM6-TERM7.md) followed.

**Cost.** 17 bytes per ballot in each checkpoint and each new replication connection, and 8 per failure entry. Not measured otherwise.

**Tests.** `DivergedHistoryTest`, `TwoRecoveriesFromOneBallotGetDifferentBallots`, `IdleClientDetectsALossInAReusedBallot`.
