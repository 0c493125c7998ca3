# REP10, W20: a new leader overwrote what only a late manager knew

**Found by** an independent model-run test of replication.

**Symptom.** A manager returned after the others had elected a leader from old disks. Its persisted LSNs were erased,
and the node kept serving old bytes. A membership change could be lost in the same way.

**Cause.** A snapshot replaced a manager's whole state.

**Fix.** Before a snapshot of another term, a manager stores what it lacks under a local key, and reports that until the
leader has stored it. Merging every displaced membership would be unsafe, since a replacement that was never committed
could take effect when the node has no quorum for it. The leader therefore marks a change with a second write before it
answers, and only marked changes are merged.

One part of W20 cannot be fixed. In one run, the managers store a change while the replicas are stopped, and then lose
it. In another, nobody requested it. Every disk and every later message is the same, but only the first run needs the
change. Waiting for a replica before the answer would only add one disk to those that must be lost, and would refuse the
move of a one-node cluster's only replica, which must be stopped for it.

**Cost.** One more write to a majority of managers per membership change. Not measured.

**Test.** `ManagerWitnessTest.LateManagerStopsANodeOnAnOldDisk`,
`ConsensusTest.LateManagerRestoresAChangeThatTheLeaderLacks`. `MembershipSyncTest` and `LostStoreTest` cover the rest.

**Outcome.** The rest of W20 was fixed after 0.4.0: a change succeeds only once a majority of each affected node has synced it, and a sole replica records its own move. See [membership-without-overrides.md](../membership-without-overrides.md).
