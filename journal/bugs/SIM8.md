# SIM8: the simulator's operator waited for managers that had no majority

**Found by** a search of 100,000 seeds: about 1 of 12,000 failed with "too few servers approve the new list of managers".

**Cause.** The simulator was wrong. In all five traces, one of three managers was empty and not yet admitted when another was stopped for its move. The two that ran [elect no leader](../../docs/managers.md#limits), by design.
`replace --manager` then gives up on the managers, and has the replicas approve the move. The simulator's operator did not.

**Fix.** After its 60 s it does the same, but only if the other managers with a stored state are no majority. Any other timeout still fails the seed, and the cluster must then become healthy as before.

A search of `disk_loss` showed two more wrong expectations. It required a complete survivor beside a reverted host under a new leader, which [RW2](RW2.md) does not promise. It also counted a manager as sound that had started 50 ms earlier and stored nothing yet.

**Test.** Seeds 3006225, 3036995, 3039386 and 3053148 reach that state, until a change of the product shifts their schedules.
