# Checking the restart rule, resume and salvage

**Problem.** The design that replaced forced recovery was mostly argued. The old tests could not check it: the simulator allowed one
faulty disk per node, and its runs with a forced recovery skipped the check of serializability. The checks below were written
independently of the mechanisms.

## What to assert

"No acknowledged record is lost" is false for any design once every holder of a record can be reverted. The options were:

| Option | Result |
|---|---|
| Allow one faulty disk per node, as before | It misses the bug that led to the watermarks, which needs two. |
| Allow any faults, and weaken the checks after a loss, as for forced recovery | A wrong answer can then pass as an accepted loss. |
| In the model: allow any faults, and assert that each loss has an excuse | **Chosen.** An excuse needs a revert that nothing exposes, no witness, and no surviving holder. The last condition found finding 2. |
| In the simulator: draw only detectable faults, and give a node that rightly waits its disks back | **Chosen.** Every run keeps every check. `salvage` runs on copies, so the run continues afterwards. |

## The model

`failover.pml` has three replicas with arrays as logs, and every message delay. `restart.pml` drops the delays, which that model covers, and stores a
log as one byte with a bit per LSN. Five replicas then take 18 million states and 6 minutes, or 330,000 states and 8 s with one update.
[testing.md](../docs/testing.md#the-model-of-recovery) has all figures.

The rule of the sole survivor is safe with these conditions. A variant without each one fails within 5 s.

- The survivor is the last primary, not a follower, and is still a voter at its promotion.
- A final report counts only for the ballot of the latest failure entry.
- No fenced replica has a ballot that the managers lack.
- No majority of the managers has been emptied since that entry.

The design also asked for a sync of the survivor's log. The model is safe without it, because an empty follower counts only once it has
synced the primary's whole log. A false `--disks-destroyed` alone loses nothing; with one hidden revert it does.

## Findings

Seed numbers are omitted, because each change to the generator renumbers them.

| # | Symptom | Found by | Cause | Fix |
|---|---|---|---|---|
| 1 | A truthful `resume` promoted a deposed primary, and lost durable updates. | The model; then 1 of 2,000 seeds | The manager on the survivor's host had a genuine but stale state, and the two others were empty. That state said that the managers had issued every ballot. | A managers' election in which fewer than half have a state ends the proof. |
| 2 | A node of four replicas served without updates that an absent disk held. | The model; then 1 of 2,000 seeds | The design counted an empty replica among the three of four that must be present, which used up the slack for one revert. | Only copies that pass count, unless no replica is absent. |
| 3 | A deposed primary won past a visible revert. | The model | Reverted copies counted beside a survivor that seemed complete, even if the managers had lost their state. | The same proof as for a sole survivor. |
| 4 | `salvage` applied aborted updates, and did not list them. | 6 of 4,000 seeds, and none of the first 1,000 | A deposed primary's log ended in single-node commits, and every copy of the failure entry was gone. Only multi-node attempts were reported. | An incomplete node's commits after its last known persisted record are undecided. |
| 5 | One stalled disk stopped a node for good. | One seed of a general search | The first fix of SIM7 required a majority of voters for a hand-over, but a voter that receives a copy reports to its primary as none. | See [SIM7](bugs/SIM7.md). |
| 6 | A false data loss stopped an added node after the managers alone were reverted. | 4 of 2,000 seeds, minutes after the change that narrowed KB22 | A client proved a term whose failure entry only the clients still had, and the leader took the term for an abandoned one. | A client proves an added node only by a data record. |

156 cases on real processes compared 0.4.0 with the new rules. Each of three hosts kept running, restarted, was destroyed, or was empty or reverted.
0.4.0 recovers from 12 in which a node now waits. In each, one disk is below its watermark, a second is faulty, and the third is not provably complete.
That is the evidence on which 0.4.0 silently loses an update if the third disk lags, so those cases need `salvage`.

## Wrong guesses and weak tests

- The model failed with three ballots only. It lacked a rule that the code has: a log must reach the start of the ballot of the latest failure entry.
- Independent draws per disk rarely hid an update from every witness. Now 40% of the faults cut one replica off for at most 100 ms, and then fail the others.

  | Wrong answers in 500 seeds without | Independent draws | Aimed draws |
  |---|---|---|
  | `replica_watermarks` | 1 | 25 |
  | `restart_quorum` | 0 | 16 |
  | `intact_majority` | 7 | 41 |
  | `complete_survivor` | 5 | 38 |

- The liveness check expected a node of two replicas with one copy to need only half of its witnesses. The code rightly waits for all.
- The salvage check demanded every durable update from before the oldest disk. One real run broke that: the old disk had the open vote, and the other participant had
  committed and dropped the attempt since, which looks as if it had never voted. The report listed the update as undecided, and the check now allows exactly that.
- The simulator reverted the managers only after it had seen the membership on the replicas' disks, which hid W20 by construction. It now trusts the
  confirmation, and 8 of 300 seeds fail without `synced_membership`.
- The promise check's forced promotions almost never promoted the intended follower, in 0.4.0 too: the killed primary's proxy delivered the withheld records
  once the partition ended. The final comparison of follower images reached 0 of 8 followers. With the partition kept until the election, it reached 48 of 48.
- No search of 600 to 1,200 seeds exposed the rules of S17, of the managers' list or of a directory's address. Only unit tests disable those.
