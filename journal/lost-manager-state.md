# Recovering the managers' state

Two faults of 0.2.1 stopped a cluster whose nodes were all intact.

- With an emptied or reverted manager, node 1 started 3 s after node 0. The manager waited 2 s, elected node 0, and appended an
  entry at a position of the hash chain that node 1 had filled otherwise. It then exited at every start.
- Replicas kept the membership only in memory. After a restart of everything, added nodes were "not a member".

The simulator missed both because it reverted the manager only while every replica ran and was reachable, and never added a node.

## The failure log

| Option | Result |
|---|---|
| Wait for every node before the first entry | Not built. A manager cannot tell a revert from an ordinary restart, so with one replica per node, one stopped host would block every election after each manager restart. |
| Wait only if the state is empty or a replica is ahead | Not built. The node that stopped first is not ahead. |
| The late node adopts the manager's branch, and the manager appends that node's entries again | Not built. Logs would no longer only grow, and every open connection remembers a position in them. |
| The log is a set | Chosen. Clusters that 0.2.1 left diverged start without a command. |

The total order was never needed. Whether a point is lost depends only on its own node's entries, and S9 needs only that the
receiver has whatever the sender has. A node's own entries are complete before its election: a primary logs its entry before any
other record, and a replica sends the manager its entries before each report. An entry that the node never logged has the same end as the next one.

The hash of a prefix is now the sum of its entries' hashes, so merged copies agree again. A handshake carries the hashes at
distances 0, 1, 3, 7, ... from the end. The first idea, one hash as before, fails when the sender's log is longer than the
receiver's: nothing can be checked, and sending the whole log in that case would hit thousands of clients in each failover.

## The membership

Each replica stores it, and copies merge field by field. The first version ordered two addresses of a replica by the version of their
moves. The simulator broke it in 4 of 1,500 seeds: an emptied manager restarts at version 1, confirmed a move as version 2, and then undid it for
an earlier move of version 3. A move now names the addresses that it supersedes. Two nodes under one id cannot merge, so `add-nodes` waits for every node.

## The ballot

A restarted replica takes the current ballot from the manager. If one machine with the manager and a follower is reverted, that ballot is old,
and the follower gives a deposed primary a majority. The manager now marks a ballot as confirmed only after a quorum of the node has reported. The cost: if the
leader changes and a follower restarts while the third replica is down, the node waits for that replica or its replacement.

## What the simulator finds without each part

`--profile manager_state --seeds 1000 --disable-rule RULE`, when the profile was added:

| Rule | Failed seeds | Most common failure |
|---|---|---|
| `failure_log_merge` | 627 | "failure logs diverge" |
| `stored_membership` | 117 | `membership_lost` |
| `ballot_confirmation` | 152 | A client reports data loss |

The promise check's `lose_manager_state` ends 0.2.1 with "failure logs diverge" in its first episode.
