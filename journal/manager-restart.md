# Restarting and moving the manager

## Failover after a restart

A starting manager cannot tell a current state file from an old one, so it first collects the replicas' copies of the
failure log. It waited for every replica, or for 2 s. A dead primary never reports, so exactly the node that needed an
election always waited the full 2 s.

| Option | Result |
|---|---|
| A shorter timeout | Not built. It would also cut short the wait for a node whose replicas are all slow to connect. |
| End the wait per node | Not built. The failure log is one chain: an entry appended for one node can contradict one that only another node has. |
| End it once a majority of voters of every node has reported | They hold every replicated record, and so every failure entry that a reply has depended on. But a live replica between two connection attempts could hold an entry that no majority has. |
| The same, but not before 350 ms | Chosen. A replica whose connection is refused tries again within 300 ms. |

Three nodes of three replicas on loopback, on two cores. The manager and one primary are killed, and the manager is
started 1 s later. The time runs from `minitx up` to the next commit on that node, and so includes the backoff of a
client that has been failing for a second.

| Version | Five trials, ms |
|---|---|
| Every replica, or 2 s | 2,052, 2,062, 2,056, 2,037, 2,074 |
| A majority of voters after 350 ms | 765, 502, 757, 567, 783 |

The 2 s remain while some node has lost its majority or its only replica.

## Moving a manager

Managers are not part of the membership: each process reads their addresses from `cluster.toml`. Editing the file and
restarting host by host makes a cluster with one manager unavailable meanwhile, because no manager has a majority of
voters while some replicas know only the old address and the others have just restarted.

| Option | Result |
|---|---|
| Managers in the membership | Not built. A lost only manager cannot announce its successor, and the stored format would change. |
| Replicas reload the file on SIGHUP | Not built. The signal ends a process of version 0.1.0, and it needs a command on every host. |
| `minitx replace` sends the new addresses to every replica | Chosen. One command, no restart and no stored state. The new manager starts empty and adopts the replicas' state, as after a lost file. |
