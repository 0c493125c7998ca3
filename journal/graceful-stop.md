# Graceful stop

## Problem

In 0.2.1 a stopping primary resigned, synced and exited within a millisecond. `minitx down` then stopped the manager, before its election had finished.
On a host with the only manager, the nodes of its primaries were unavailable until it returned. The tests stopped one process at a time, and
the simulator never stopped a manager gracefully.

## Options

| Option | Result |
|---|---|
| `down` waits for a healthy status between the replicas and the manager | Not built. It does nothing for systemd or a plain SIGTERM. |
| The primary resigns at once, and exits when it sees a later failure entry | Not built. It stops serving even if no election can follow yet, and cannot tell a slow election from the stop of the whole cluster. |
| The replica keeps its role, and the manager says when to hand over and when to exit | Chosen. The manager knows which other replicas stop or catch up, so one function (`choose_stop_action`) covers primaries, followers and the whole cluster. |

The replica repeats its report every 10 ms and the manager answers each, so neither keeps state that a change of leader could lose.
On loopback, a primary exited 10 ms after SIGTERM, and the node had no primary for 2.3 ms of that.

The manager polls the replicas 100 ms after its own signal, because a supervisor may signal all processes together and the manager first. It also
stops failbacks: one that began between its last poll and its exit would leave a node without a primary.

## What failed

The first version let a replica that had no connection to a leading manager exit at once, unless it was a primary with a majority of followers.
A rolling restart without a pause between the hosts broke that. `up` on the manager's host returned before the other hosts' replicas had ended their
reconnection backoff, and the next `down` found them unregistered, while the restarted replicas had not caught up. Now `up` waits for those
replicas, and a stopping replica of a working node reconnects at once and waits while enough managers answer.

A manager that has just taken over knows only the replicas that have reconnected, and may conclude that no majority stays. A primary therefore
ignores its permission to exit while a majority of followers is connected.

## Checks

On 0.2.1 the promise check's `restart_host_gracefully` failed at its first injection. The simulator reports `stop_without_successor`
when both `stop_timeout` values are zero, and a test requires that.
