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
