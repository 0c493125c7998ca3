# SALV1: a salvage can apply an update that its client saw aborted (open)

**Found by** the simulator.

**How it showed.** The surviving copy of a node ends after its vote. The disks with the revocation are destroyed, and no other participant has logged the abort. The salvage applies the update, and lists it as undecided.

**Cause.** Synced votes make an update durable, and commit records are lazy. A run in which the client got all votes and acknowledged the update just before the crash leaves the same records.

**Fix.** None is possible from these disks: one run needs a commit, and the other an abort. The default keeps the durable update, and `--abort-undecided` chooses the other rule. [KB19](KB19.md) is the same choice for a backup of 0.2.1.

**Rejected.** Reporting an abort only after every participant has persisted it would make an abort wait for an unreachable node, which is the usual reason for it.

**Cost.** The salvage needs `--accept-data-loss`.

**Test.** `LostAbortTest.SalvageOfTheLastDiskAppliesNoAbortedUpdate` expects the failure.
