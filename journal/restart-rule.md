# Watermarks, the restart rule and `resume`

## The problems

1. After a power failure, one absent host stopped every node: each restart needed all replicas of every other node, and every manager.
2. With one replica emptied, one reverted and one lagging, a node served without a durable update. Only the best log was compared
   with the persisted LSN, and the lagging log reached it.
3. `force-recovery` continued past a known loss, and had to guess what the lost records held. Each of its three scopes gave a wrong answer
   in some run ([SCOPE3](bugs/SCOPE3.md), [FORCE1](bugs/FORCE1-FORCE2.md), [NODE1](bugs/NODE1-NODE5.md), [DONE1](bugs/DONE1.md), [REP8](bugs/REP8-OP7.md)).
4. `NodeSupervisor` had 848 lines. Its election and its status each derived why a node waits, and `force-recovery` took its permission from the status.

## Options for a restart without one host

| Option | Result |
|---|---|
| Wait for everything (0.4.0) | 0 of 24 nodes serve, in 3 of 3 runs. |
| Restart from any majority | Loses a durable update with one unwitnessed revert, even with watermarks: `TwoOfThreeReplicasWaitForTheThird` fails with this rule. |
| Sync all three disks before each acknowledgment, unless the managers store a flag | Not built. Commits would wait for the slowest disk, and a follower's failure for a manager. |
| Two disks of every majority, and half of each witness (chosen) | With 3 replicas, 18 of 24 nodes serve after 4.2, 4.2 and 4.3 s, and `resume` serves the rest in 0.13 s. With 4, all serve after 4.2, 4.2 and 4.3 s. |

The runs used 12 loopback hosts on one shared 32-core machine, alternately with 0.4.0. The absent host held a manager. Of the 4.2 s, 2 s are `settle_time`
and 2 s `adoption_timeout`. Neither was shortened, since both let late disks take part.

## One decision

`plan_recovery` maps plain evidence to `Serve`, `Wait` or `PromoteReplica`. A `Wait` carries its kind, its text and the supervisor's next step.
`resume` and the advice of `status` call the same function as a forecast, with the missing servers declared destroyed. So `status` cannot
advise a command that the manager would refuse, unless a witness that is polled afterwards knows more.

## What was wrong at first

| First version | How it failed | Now |
|---|---|---|
| A partial quorum counted fenced replicas, empty ones too. | The Spin model, and then the simulator: of four replicas, one is absent, one empty, one reverted and one lags. The node served without a record that the absent disk held. | Only copies that pass count while a replica is absent. |
| A survivor was trusted if the stored state said that the managers had issued its ballot. | The same two checks: a host with the primary and a manager is cut off, the others fail over and are destroyed. The remaining state is genuine, but stale. | An election of the managers with fewer than half of the states removes that value. The removal is part of the term's first snapshot, since a later write could be lost after the stale state has been copied. |
| Reverted copies counted beside a running primary, whatever the managers had lost. | The model elected a deposed primary past a visible revert. | The exemption needs the survivor's whole proof. |
| A watermark could be the record that starts a ballot, to detect more reverts. | A sole replica on an old disk was promoted and then fenced before it served. Its current disk was afterwards below the watermark for good (`AnswerAfterThePromotionPreventsTheFailureEntry`). | Only data records are watermarks. |

## What watermarks cost

Plain watermarks would refuse two reverted disks beside a current one, from which 0.4.0 restarts. After a graceful stop, or beside the running
primary, the third copy is provably complete, so those cases still restart by themselves. That needed the end of a ballot in the stored state, which 0.4.0 kept only in
memory because a reverted store would present it as proof. The stored value therefore never replaces the poll of the witnesses.
After a crash, two reverted disks, or an empty and a reverted one, now stop the node even if the third happens to be current: that state equals problem 2.

The managers store 8 bytes per replica and 12 per node more, in the writes that already carry the persisted LSNs.

## Not needed

- A sync of the survivor's log before `resume`. An empty follower is intact only after it has synced that log, and a survivor that restarts first loses its proof.
- Skipped ballots. A resumed election fences like any other, and term ids expose a reuse.
