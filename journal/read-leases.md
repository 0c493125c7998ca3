# Read leases or majority confirmation

## Problem

A deposed primary must not answer a read that misses a later primary's commit (S13). The intended workload
has four reads per update.

## Options

Both are built. `lease_duration = "0s"` selects the second.

1. **Leases.** A read checks a local clock. An election waits until the leases have expired.
2. **Majority confirmation.** The primary numbers the passes that contain reads, sends the number to
   the followers, and releases the replies when a majority has echoed it. Nothing depends on clocks.

One node with three replicas on loopback, one Python client, alternating runs of
`benchmarks/replication/measure_overhead.py` on a busy 32-core virtual machine:

| | Leases | Confirmation |
|---|---|---|
| Read p50, µs, per run | 96, 108, 22 | 184, 75, 62 |
| CPU of the three replicas per read, µs | 38, 43, 11 | 153, 87, 85 |
| Messages between the replicas per pass with reads | 0 | 4 |
| Longest gap after SIGKILL, ms (`measure_failover.py kill`, tmpfs) | 193, 180, 243 | 17, 21, 23 |

The latencies are noisy, since idle cores wake slowly and the machine's load varied. The CPU cost is
2 to 8 times higher in every pair. Concurrent reads share a confirmation, which was not measured.

## Decision

Leases are the default: between machines the confirmation adds a round trip to every read, while its
faster failover applies only when the sockets close. A power loss or a pause costs the 200 ms timeout
either way, and the lease has expired by then.

A closed socket does not end a lease early. A reset can come from a firewall while the primary still
answers clients. A primary that stops on purpose cancels its leases with a message.

## A gap found while reading the protocol

A restarted follower has forgotten the lease that it granted. If its log was complete it became a voter
on `BeginLog`, before any message had renewed the lease, and could help elect a new primary while the old
one still counted on it. The primary now asks for a lease before `BeginLog`. The Spin model fails without
that step (`NO_LEASE_BEFORE_REJOIN`).
