# Read leases or majority confirmation

## Problem

A deposed primary must not answer a read that misses a later primary's commit (S13). The intended workload
has four reads per update.

## Options

Both are built. `lease_duration` selects between them.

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

## First decision, until 0.2.1

Leases were the default: between machines the confirmation adds a round trip to every read, while its
faster failover applies only when the sockets close. A power loss or a pause costs the 200 ms timeout
either way, and the lease has expired by then.

A closed socket does not end a lease early. A reset can come from a firewall while the primary still
answers clients. A primary that stops on purpose cancels its leases with a message.

## Why confirmation became the default

That decision weighed only speed. `CLOCK_BOOTTIME` runs during a suspend, but not while a hypervisor pauses the machine. A primary
that is frozen with a reader, and resumes while its packets are still dropped, holds a lease that its followers saw expire long ago.
0.2.1 then answers a read, a failed compare and a failed allocation from its old image (`tests/promises/test_stopped_clocks.py`).
No margin or other clock helps, since the guest cannot see the pause. Both checkers missed it because their pauses let the clock run.
With the freeze added, 12 faults of the promise check gave two `real_time_order` violations on 0.2.1.

The cost, in three alternating runs of `measure_overhead.py` at a load average of 25 to 37:

| | Confirmation | Lease of 150 ms |
|---|---|---|
| Read p50, µs | 63, 78, 76 | 39, 44, 30 |
| CPU of the three replicas per read, µs | 52, 65, 62 | 13, 15, 12 |

`init` and `up` never wrote `lease_duration`, so existing cluster files get the new default.

| Answer | Why a deposed primary cannot give it |
|---|---|
| Read, failed compare, failed allocation, vote of a multi-node read | It waits for a confirmation. |
| Commit, vote of an update | Its record must be replicated, also if this participant only compares. |
| Outcome query | "Committed" waits for the record, and a revocation for its sync. "Not voted" needs the token's ballot, and an earlier ballot's votes are in the log. |
| Backup | The cut is a later record, which must be persisted. |

## The other uses of a clock

| Use | Effect of a stopped clock |
|---|---|
| Manager leadership | None: only a compare-and-swap grants it. |
| Client expiry, failure detection, resolution | They happen later. An expired client gets "unknown". |
| Speculation limit | A point's age omits the stop. Nothing on the frozen machine can know better; the failure then began with the freeze. |
| Clock offset of a connection | A defect. The peer kept its best lower bound, which the stop had made too high by its length, and lowered it by only 0.1% of the elapsed time. After a stop of 10 s, points appeared too young for nearly three hours. |

The simulator found the limit of S11 in one of 40,000 seeds: a client is frozen with the votes in its socket, the node loses power, and the
client resumes and gives the early result 650 ms after the crash. No protocol can prevent that, since the freeze could as well follow the last check. The
checker therefore leaves stopped time out of the two bounds that follow a failure. P4's own bound, before the failure, stays in real time.

Using only the latest sample would fix the last, but one queued message would then make every point appear old. Treating a
contradiction as an unknown age has the same fault, because a pass's cached time causes small contradictions all the time. Each bound is instead capped by the
negated opposite one, which is off by at most one transit time.

## A gap found while reading the protocol

A restarted follower has forgotten the lease that it granted. If its log was complete it became a voter
on `BeginLog`, before any message had renewed the lease, and could help elect a new primary while the old
one still counted on it. The primary now asks for a lease before `BeginLog`. The Spin model fails without
that step (`NO_LEASE_BEFORE_REJOIN`).

## Deletion

Leases were deleted after 0.4.0, because an option that can return old bytes is a bug ([W14](bugs/W14.md)). Commit 900511b has the code and its model.
[Reads that the client confirms](client-confirmed-reads.md) save the same round trip without a clock.
