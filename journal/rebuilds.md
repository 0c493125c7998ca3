# Rebuilding the replicas of a lost host

**Problem.** A lost host left its nodes with two replicas until an operator ran `minitx replace`. The managers can change the membership, but a replica is a process, and
nothing on another host could start one.

## Who starts the new replica

| Option | Why not, or why |
|---|---|
| The proxy | It is optional, and it is restarted freely. systemd would kill its children with it. |
| A sibling replica on the target | A spare host has none, and it would outlive or take down its child. |
| `systemctl start minitx-node@N` | Needs root, and a `cluster.toml` that `ProtectSystem=full` keeps read-only. |
| **One agent per host** | Chosen. It costs an idle process and one message a second. |

The agent chooses the port and the directory, because only it can test them. Its offer names the digest of the membership in which the port is free.

## How the replica survives a reboot

Rewriting `cluster.toml` was rejected: configuration management would undo it. A second, complete cluster file would let settings go stale. A flag in the membership would
change two stored formats. So the path is the flag: a replica under `rebuilt-HOST` belongs to that host's agent. The agent keeps a list of them, which is only a cache:
the manager's membership restores it.

## Safety

A rebuild sends the `ReplaceReplica` change of `replace`, so it equals the loss of one disk, and the Spin model's `-DREPLACE` covers it unchanged. Its precondition is stricter
than the command's: the node serves, its state is confirmed, and no replica is catching up. A replica that only the manager cannot reach may still be part of the primary's majority, so the
primary's report must not list it either.

The unit is the replica, not the host, so a dead disk is repaired too. The delay of 10 minutes exceeds a reboot. It is not stored: a new leader only postpones a rebuild.

## What the simulator found

With a delay of 10 ms, a replica was replaced again while a link fault hid it, and was refused before the simulated agent had heard of the change. That is correct, and the
harness now accepts a refusal while spare hosts are offered. It found no defect of the product in 1,000 seeds of the profile `membership` and 2,500 mixed ones.

Not built: moving a manager, and moving replicas back to a host that returns.
