# GX8: a failed replacement took effect later, and evicted the only current copy

**Found by** an independent model-run test of moves, replacements and salvages, on real processes.

**How it showed.** Only A and a lost manager had stored the replacement of C. B and C served under a new manager, B was destroyed, and A returned. C exited.

**Cause.** The leader adopted every replacement that a replica reported.

**Fix.** A leader to which a majority of voters has reported drops any replacement that it lacks, since one of them would have synced a decided one. It also withdraws its own replacement after 5 s, if that is undecided and the old replica runs.

**Rejected.** Storing the withdrawal as a move back. It would outrank the replacement in a merge, also one that later managers have decided.

**Cost.** A leader that hears of an undecided replacement before it has a majority of voters still adopts it. The old replica then keeps its data, but has no vote.

**Test.** `SingleConfigurationTest.UnsyncedReplacementEvictsNoCurrentCopy` and `UndecidedReplacementIsWithdrawnIfTheOldReplicaRuns`.
