# GX8: a failed replacement took effect later, and evicted the only current copy

**Found by** an independent model-run test of moves, replacements and salvages, on real processes.

**How it showed.** Only A and a lost manager had stored the replacement of C. B and C served under a new manager, B was destroyed, and A returned. C exited.

**Cause.** The leader adopted every replacement that a replica reported.

**Fix.** A leader to which a majority of voters has reported drops any replacement that it lacks, since one of them would have synced a decided one. It also withdraws its own replacement after 5 s, if that is undecided and the old replica runs.

**Rejected.** Storing the withdrawal as a move back. It would outrank the replacement in a merge, also one that later managers have decided.

The managers also store that they have had a majority of voters since their last move, and then drop each replacement from before that move, also after a restart.

**Still open.** Managers that have lost their state adopt an undecided replacement if they hear of it before a majority of voters. The reporting replica has the same disk as after a decided one, which must survive the loss of the managers' state. The old replica then keeps its data, but has no vote.

**Test.** `SingleConfigurationTest.UnsyncedReplacementEvictsNoCurrentCopy`, `RestartedManagerEvictsNoCurrentCopy` and `UndecidedReplacementIsWithdrawnIfTheOldReplicaRuns`; `verification/membership.pml`. `EmptiedManagerEvictsNoCurrentCopy` is an expected failure.
