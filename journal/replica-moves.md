# Moves that copy first

**Problem.** `replace` of a healthy replica dropped the old copy before the new one existed. One more failure during the copy then stopped the node.

## Options

| Option | Result |
|---|---|
| Swap a current learner for the source in one step | The majorities {A, source} and {B, destination} are disjoint. The model loses an update (`NO_PAIRING`). |
| Grow to four replicas, then shrink | Rejected by argument. Watermarks, exclusions, the restart rule and the merge of memberships all assume a fixed replica count. |
| A pairing that only the primary knows | Rejected by argument. Reverted managers could elect a primary that does not pair, while two replicas know the swap. |
| **Count the source and the destination as one replica index** | Chosen. Elections keep their code, and the primary takes one minimum. It costs four versions of the membership, which go to every replica and client. |

## What the model found

The first design passed by argument and failed in `verification/move.pml`.

- A deposed primary keeps its learner's old acknowledgments. If it learns the end of the move before the new ballot, it counts them and commits. The ballot now precedes
  the end on every connection (`NO_BALLOT_BEFORE_END`). The guess that the failure entry suffices was wrong once the managers may lose their state.
- By argument: an election after the swap and one by reverted managers before it can have disjoint voters. No replica is now promoted between the swap and the end (`NO_END_BEFORE_PROMOTION`).
  A moved primary therefore serves until the end, and does not hand over.
- With two ballots, the variants `NO_END_BEFORE_PROMOTION` and `NO_SYNC_BEFORE_SWAP` report no violation. With three, both fail, after 45 to 100 s, so the tests omit them.

## Not done

- The cost of a move in latency and time is not measured, and neither the simulator nor the promise check has a fault that moves a replica. `move_test.cc` fails each machine at each step.
- No process starts a learner on another host, so there is no `drain`, `rebalance` or automatic rebuild. The commit "Draft the planner of moves and the rebuilder" has uncompiled code for them.
  They need a per-host agent. It should offer a free port, memory and disk to the leader, run the replicas in directories that it names, and rewrite `cluster.toml`
  for former addresses only, so that every other command sees the moves.
