# Membership without overrides

## Problem

Six known bugs of 0.4.0 had one cause: a change of the membership could take effect without the servers that hold the data.
Each had an expected-failure test.

| Bug | The change rested on |
|---|---|
| [DONE3](bugs/DONE3.md) | An exemption for a replica that seemed empty |
| [W20](bugs/REP10-W20.md) | The managers' disks |
| [ADD1](bugs/ADD1.md) | The leader's memory |
| [LATE4](bugs/LATE4-ADM8.md) | `cluster.toml`, or `--accept-data-loss` |
| [KB31](bugs/KB31.md) | The operator's deletion of the old directory |
| [LOCK3](bugs/LOCK3.md) | The operator's start of the new replicas |

Four of those entries argued that no fix exists, because two runs have equal disks and messages. Each argument took the procedure as given.
A procedure that writes to one more disk, or refuses, makes the runs differ.

## Decisions

| Question | Chosen | Rejected, without a test |
|---|---|---|
| Who fences an old list of managers? | The leader. It already merges a replica's membership before it admits that replica, so it only has to step down there. This replaced the replicas' volatile `expects_list_`. | A check in the replica. The old leader would never learn of its replacement, and would keep its clients. |
| When does a node join? | The membership stores a plan, and the leader adds the node when its replicas have connected. The operator's steps stay the same, and `config --update` fetches the plan. | A plan only in `cluster.toml`, with a second command after the hosts have started. It needs a copy of the file, and reserves neither ids nor addresses. |
| Who records the move of a sole replica? | `release`, in the directory's own membership. That is a majority of the node, and needs no manager. | The leader. The replica is stopped and cannot sync it. A host with the only manager could not move at all: the manager's move needs the replica, and the replica's the manager. |
| A directory at another address | It counts as foreign, so a replica on a swapped disk still recovers by itself. Only a released one exits. | An exit in both cases. |
| Do manager directories store an address? | No. The stored list lacks the address of a copy, which therefore waits for confirmation. | A second kind of release. |
| How many replicas confirm an empty manager? | A majority, or half if they have stored the list. | Always a majority: one of two replicas could no longer replace the other. Always half: an emptied host with an old file would confirm itself. |

## What went wrong on the way

- The first confirmation was passive: it asked the replicas that connect. Replicas that have a leader connect to no other manager, so
  added managers never started. A waiting manager now also asks one node per second.
- An old leader kept leading after the replicas had replaced it, because they no longer connected to it. The query of absent replicas,
  which only a sole manager had made, now runs in every leader.
- An emptied manager took the planned nodes of its file for members, which brought LOCK3 back. Its first membership now takes the plan from the confirming replica.
- The command took the membership with the highest version from the replicas. Two sole replicas that had each recorded their own move have equal versions, so it now merges them.
- A directory stored its address at any start. That of a canceled plan was then foreign to the next plan. It now stores the address only with a membership.
- `--cancel` left no record, so a canceled node in an outdated file looked like a joined node that a reverted manager lacks. Every restart waited for it, and an
  emptied manager made it a permanent member. The canceled addresses are now former addresses.
- An emptied manager took the plan from the last confirming replica, which may have missed it. It now uses the highest version among the answers.
- The allowance of `HotWordOverloadTest`, described below, at first had no limit, so it also excused a second backlog. It is now at most 5 ms.
- A move on etcd also needed a majority, so the loss of a host with the only manager and one of two replicas needed a salvage. 0.4.0 recovered from that without an override. Half now suffices on etcd.
- The guess that etcd's order of the leaders also orders such moves was wrong. Two commands with disjoint halves both succeeded, and the merge of their lists would drop one move
  (`test_disjoint_halves_approve_only_one_move_of_a_manager`). A move without a majority now first stores its address in etcd by compare-and-swap. A majority intersects every half, so it still needs no access to etcd.
  Rejected without a test: a key in the managers' state, whose version the leader changes every 250 ms; and a lease, whose expiry cannot distinguish an interrupted move from a confirmed one.
- 10 of 600 simulator seeds hung: the simulated operator repeated a `replace` that now needs a `resume` first.
- The further start-up messages shifted the random numbers of `HotWordOverloadTest`, which then measured 1.46 s in place of 0.46 s. The guess of a 1 s timer was wrong.
  The fixed arrival sequence has a burst at 1.46 s that takes 18 to 23 ms, against a limit of 20 ms; 0.4.0 fails for 8 of 25 neighboring sync latencies.
  A limit derived from an ideal queue failed for 15 of 25. Allowing one sync per operation of such a burst fails for none, and the test still fails without the overload detection.

## Cost

- `replace` no longer ends the wait of a restarted node; `resume` does.
- `add-nodes`, `add-managers` and the move of a manager need a majority of every node. Two hosts that lose the one with the only manager need its address back, or a salvage.
- A change waits for two more sequential syncs, those of the replicas' mirrored file. Not measured; commits are not involved.

The Spin model of the managers does not cover a move that only the replicas approve.
