# Three managers without etcd

With the default of one manager, the loss of the first host was an outage. etcd avoided that, but is another service to run, and its standby
took over only after 1.5 s.

## Library or own code

Debian has canonical's `libraft` 0.15. It was judged from its header, and not built into a prototype.

| Need | libraft 0.15 |
|---|---|
| Runs in the simulator | Possible: `raft_io` abstracts time, randomness, messages and disk. But the codec and the log store belong to its libuv backend, so all 16 functions of `raft_io` would be ours, with a log, truncation and snapshots. `set_term` and `set_vote` have no completion callback, while `Disk` writes are asynchronous. |
| A manager on an old disk does not vote | No. Raft trusts the disk. We would have to filter its messages from outside, or remove and add the member, which needs a majority. |
| One manager restarts empty while another is down | Only through `raft_recover`, with every server stopped and a directory copied by hand. |
| An election starts when the leader's connection closes | No call for that; it waits for a randomized timeout. |

The adapter would have been about as large as the protocol that we need, which replicates one small value and no log. `consensus.cc` has 280 lines.

## Design

- **No log.** The state is small, so a follower gets a snapshot at each term or connection, and changes after that.
- **Statuses, not requests.** Each manager acts on the latest status of the others. Nothing is retried, and no stale vote request can disturb a later election.
- **No synced votes.** A restarted manager is no voter anyway, so an election needs no disk write before the first commit. A term includes a random
  id of its leader's process, so that a forgotten term cannot have two leaders.
- **Leaders never trust their state.** The first design marked a state as complete if voters had elected its leader. That is wrong when the
  previous leader had itself started from an old state and died before the replicas reported. Every leader now [confirms each node](lost-manager-state.md).
- **A settled majority may elect.** With only voters, a manager restart while one host is down would block elections until that host returns. Since
  the replicas complete the state, waiting 2 s for the absent manager suffices.
- **A majority of empty managers elects nobody.** Two added managers could otherwise elect a leader beside the old single one. With that rule, `add-managers`
  needs no message to the old manager, which leads alone until a new one connects.

## Finding the new leader

| Option | Result |
|---|---|
| Try the managers in turn | Kept as the fallback. A replica leaves a frozen leader only after 2 s. |
| The new leader connects to every replica | Not built. It does not reach the clients. |
| An idle connection to every manager | Chosen. |

The first version reconnected at every notice, even to the manager that it was already connecting to. In 1 of 1,000 seeds that closed a witness's
connection during the poll for persisted LSNs, the poll counted it as answered, and a node served from old disks. Both were fixed.

A cluster on one machine keeps one manager by default, because three would fail together.

## Measurements

`benchmarks/replication/measure_failover.py kill_leader pause_leader cut_leader pause --trials 3 --rate 2000` fails the host of a
primary and of the leading manager under `bench fs`. Hosts are network namespaces on a 32-core virtual machine that other
jobs shared, at load averages of 55 to 95. No update failed or was undone.

| Fault | Longest gap between the node's commits, ms |
|---|---|
| Its servers are killed | 41, 56, 82 |
| They are paused | 205, 225, 229 |
| The host is cut off | 219, 223, 295 |
| For comparison: only the primary is paused | 220, 226, 235 |

The managers' election ends within the followers' 200 ms timeout, so it adds nothing to a silent failure.
