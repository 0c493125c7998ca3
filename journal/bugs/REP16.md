# REP16: the managers' consensus lost stored changes

**Found by** an independent model-run test of replication.

**Symptom.** After two crashes and a pause, a stale manager won an election and overwrote an acknowledged `replace`.

**Cause.** Votes were kept only in memory, so restarted managers chose a term below one that they had promised.

**Fix.** An election needs a majority of synced promises. The candidate's own is not required, so one failed disk blocks
no election. The Spin model then found a second schedule: a delayed vote, together with the vote of a manager that has
since lost its disk, elects a stale candidate. A candidate therefore starts a new term whenever it hears a new
incarnation. The manager state has version 2; version 1 opens unchanged.

**Cost.** One more sync per election of a manager. Not measured.

**Test.** `ConsensusTest.VoteCountsOnlyOnceItIsStored`; `verification/consensus.pml`, which alone covers the second
schedule.
