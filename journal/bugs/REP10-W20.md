# REP10, W20: a new leader overwrote what only a late manager knew

**Found by** an independent model-run test of replication.

**Symptom.** A manager returned after the others had elected a leader from old disks. Its persisted LSNs were erased,
and the node kept serving old bytes. A membership change could be lost in the same way.

**Cause.** A snapshot replaced a manager's whole state.

**Fix.** Before a snapshot of another term, a manager stores what it lacks under a local key, and reports that until the
leader has stored it. Merging every displaced membership would be unsafe, since a replacement that was never committed
could take effect when the node has no quorum for it. The leader therefore marks a change with a second write before it
answers, and only marked changes are merged. If every manager and replica that stored a change loses it, nothing
distinguishes the cluster from one without the change; that part of W20 cannot be fixed.

**Cost.** One more write to a majority of managers per membership change. Not measured.

**Test.** `ManagerWitnessTest.LateManagerStopsANodeOnAnOldDisk`,
`ConsensusTest.LateManagerRestoresAChangeThatTheLeaderLacks`.
