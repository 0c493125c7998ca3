# Detecting old disks

## Problem

Copy the directories of node 0, durably increment a counter on nodes 0 and 1 together, kill node 0 and the manager, and put the
copies back. Release 0.2.1 then served the old counter beside the new one, and `status` said "healthy". There were four causes:

1. The manager asked other nodes only about nodes with one replica.
2. It stored a persisted LSN only when a replica disconnected, which a killed manager never sees.
3. It asked whichever replicas had connected first.
4. A client overwrote the LSN that it had seen with the new ballot's.

The simulator and the promise check missed it by construction: both reverted at most one replica of a node.

## What a peer knows

The first guess was that a participant knows the other participants' persisted LSNs, and only has to be asked. A unit test
with a kill 200 ms after the update showed otherwise. A durable update's votes are persisted before they are sent, so the
client's decision has an empty vector and nobody watches anybody. A participant gets the LSN only from its next
`ProgressRequest`, up to 4 s later.

| Option | Result |
|---|---|
| Watch every other participant's vote | Not built. It adds two messages per participant pair to the main path. |
| Ask for progress more often | Not built. At 50 peers per node and every 100 ms it costs 1,000 messages/s per node, and still misses the last update. |
| Use the kept outcomes | Chosen. A commit that is not speculative proves that its votes are persisted, and the outcome table keeps their LSNs until exactly that progress message. No new message or record, and followers and checkpoints have it too. |

That proof rests on a client's decision, and a client must not be able to stop a node. It therefore counts only against a node that
has already restarted entirely. Found later, it is a claim like the client's own.

## When to ask

| Option | Result |
|---|---|
| Before every election | Rejected. A paused replica of any node would add the poll's 300 ms to every failover. Voters cannot be old: they have run since they caught up. |
| Before elections without a majority of voters, at once | The peer that `up` starts a moment after the old node is not asked. |
| The same, after waiting for every absent node | One dead node would add 2 s to every restart. |
| Wait only for nodes that left after the primary's last report | Chosen. The others know no more than the manager. |

The comparison uses the log's last data record, not its last LSN. An old disk that was promoted has a record that starts a higher
ballot, which would hide the loss from a late answer. For the same reason a lost LSN is never replaced by a higher one.

## Accepting a loss

Witnesses keep their proof, so a forced recovery must reach all of them, including clients and nodes that are down. A flag in
the failure entry would change a stored format, and could not accept a loss that is found after the entry. A marker entry
does both with the existing format.

## A reverted manager

With the manager's directory reverted too, a surviving client still read old bytes on real processes: the cluster gave out ballot 2
again, so no entry ended the client's LSN of that ballot. Two checks close this. An entry's `end_lsn` is itself a persisted LSN, so two
different entries of one ballot contradict each other. And if the copy was taken while the cluster was stopped, the entries are equal, so
each primary also sends a random id in its `Welcome`. A random value in the entry would be exact, but changes the stored logs.

## The cost of storing

The file store rewrote the whole state, membership and failure log included, for each change. Small changes now go to a second
mirrored file.

The figures are from 1,000 simulated nodes of one replica, all updated in turn.

| | Bytes per write, to each of two copies | Writes in 10 s of load | Writes in 30 idle seconds |
|---|---|---|---|
| The whole state, with one failure entry per node | 112,267 | | |
| The changes file | 12,073 | 10 | 0 |

The first figure grows with the replica count and the failure log, and the second does not. Replicas still report once a second:
faster reports would narrow the manager's window, but they are already its main idle cost (7% of a core at 1,000 nodes).

## Checkers

`revert_node_disks` in the promise check gave history violations in 5 of 6 single-fault runs of 0.2.1: all three with three replicas, and
two of three with one.

The simulator's `old_disks` profile fails 717 of 1,000 seeds without the consultation of peers, and 581 without the stored LSNs.
In most of them a client's data-loss error comes first; `old_disk_serves` reports 308 and 105.
