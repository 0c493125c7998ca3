# Restarting without an absent replica

**Problem.** With replica C down for hours, a restart of the primary A stopped the node until an operator ran `resume`. The restart rule needs all three
replicas, because A and C might hold a record that B lacks, with A's disk reverted. After hours without C there is no such record, but nothing proved that.

## Where the proof is stored

| Option | Result |
|---|---|
| A record in the logs of A and B (the first design) | Rejected by argument. If A dies and C returns, B and C go on. A revert of B then restores two logs that exclude C, while only C has the later records. Forbidding B and C to go on would stop a running majority. |
| Wait for all three disks unless a flag is stored | Each commit would wait for the slowest disk. |
| **The managers** | Chosen. The end of an exclusion needs one write of theirs before C counts, and no log or snapshot format changes. |

A false exclusion alone loses nothing, since any two unreverted disks hold every persisted record. A loss needs reverted managers and a reverted replica.

The delay is 8 s, so that detection and the managers' write fit into 10 s. It affects no safety. A short one would put a manager on the path of more recoveries.

## One disk can be both

`init` puts the managers on hosts of replicas, and so on the same disks. With three hosts, these two histories end in the same state on A and B:

1. Host C dies and is excluded. A and B lose power, and restart.
2. Host C is excluded. A dies, and C returns. The managers of B and C end the exclusion, and B and C commit. Both lose power, and B's disk is reverted. A and B start.

The first must serve, and the second must not. So no design has all of: the restart in history 1, the commits in history 2, and no wrong answer from one reverted disk.

| Give up | Cost |
|---|---|
| The commits of B and C | A partition that moves from C to A would stop a majority that serves today. |
| The right answer | A new silent loss. |
| **The restart, in just this case** | Chosen: the node waits, as it did before. |

The case is narrow: the managers have elected a leader without one of them and without a majority that kept running, and one of A and B shares its host with a manager.
It does include a reboot of a second host of three. `managers_have_own_disks` lifts it.

## Models

`verification/restart.pml -DEXCLUSION` is safe with one reverted and any empty disks (5,360,442 states). It fails if the exclusion is stored before both others have
every record, if C counts before the end is stored, if a new primary does not inherit the exclusion, and, with `-DSHARED_DISK`, without the rule above.
The first model also let a copy below its watermark count toward the two, as the restart rule does with a complete survivor. With reverted managers that loses a record, so both copies must pass.

## Reverted managers beside a reverted replica (EXCL1)

Release 0.4.0 waited for C in this case, so the exclusion added a loss. The first argument called all of it forced, because the disks equal those of a run in which C never returned.
An independent review refuted that in part: the disks were equal only because nobody but the managers stored the end. Five schedules in `RevertedExclusionTest` served without a durable update.

| Reachable and not reverted | Why it prevented nothing |
|---|---|
| A, which saw C return but missed the update | The end was in no log. |
| Another node | It knew of the update only after a common minitransaction. |
| A client that had not used the node | It had no proof. |
| A manager that joined after the leader's election | The leader's snapshot overwrote the end, against I5. The persisted LSN is stored up to 1.5 s later. |
| Any witness, while A was a deposed primary | A and B confirmed the old ballot without a poll, and B followed A. |

| Option | Result |
|---|---|
| A file with the latest exclusion on each replica | Rejected: covers only the first row. |
| A new ballot at each end | Rejected: covers four rows, but costs a failover per returning replica. |
| **A marker in the failure log** | Chosen: every process already keeps, spreads and returns those entries. It covers four rows, and costs one entry per end. |
| **Two copies confirm no ballot** | Chosen for the last row. If the managers and B restart beside a running A, the node now needs an election. |

What remains is forced, and [the guarantees](../docs/guarantees.md#limits) have the proof. Storing the end on A before C counts would still lose the update to a revert of both A and B, and would stop B and C while A is down.

### Witnesses without a link to the leader

The marker first counted only on a direct connection to the leading manager. Four more schedules served without a durable update, although a witness reached a server that reached the leader.

| Witness | Reaches | Why it prevented nothing |
|---|---|---|
| An idle client | Only replicas | A replica relayed its proofs, and it had none. |
| An idle client | Only a standby manager | The standby refused it. |
| C | Only replicas | Only clients had a witness link. |
| A manager that was not reverted | Only replicas | The same |

| Option | Result |
|---|---|
| The relaying replica adopts the client's entries | Rejected: a client's entries are unverified, and a replica would store them for good. |
| The replica forwards the summary in the client's `Hello` | Rejected: the leader may change after the `Hello`, and the client may learn the marker later. |
| **Each reply to the poll has the summary, and every process without a leader keeps a witness link** | Chosen: one rule for all kinds. A wrong summary can only make a node wait. |

**A wrong guess.** With its link, C still prevented nothing. The update was in the log before the marker, which is a lazy record, so C had synced the update and lost the marker with the power.
C now counts only once it has synced the marker. That costs one sync per return. The primary must flush the marker at once, since a lazy record waits for the pending commits, which wait for C.

**A witness that reaches only the last replica.** On real processes, C was cut off from the managers and from A, and B started last. The node served old bytes in 5 of 5 runs,
since the poll began at once, while C waited up to 2.25 s for A. Attempts in parallel would not suffice, because the poll would still race with C's connection to B.
A leader that has never seen another quorum of the node now waits one such attempt after the last replica. A restart under a leader that has seen the node serve does not wait.

A path over two relays is not followed. The poll is bounded in time, so a witness that finds its one working link too late, after two silent servers, misses it, as a client with a proof does.

### Shared hosts

The review also found that a manager on the host of both A and B counted as independent, although C on another host could survive the revert of that one disk. That node now waits.

## Only an exclusion in memory counts

The remaining loss was not forced, because 0.4.0 waited. An exclusion from a disk or from etcd now counts only with `managers_have_own_disks`, so the rule on shared hosts is gone,
and the markers and witnesses above matter only under that setting. [EXCL1](bugs/EXCL1.md) has the rule and its cost.
