# Connections between nodes, after a failover and on a new cluster

## Problem

A prepare opened a connection to each of its other participants, so that a later resolution would need no handshake. That
caused two bursts. On 200 machines a new primary served 256 ms after the freeze, but the slowest update took 0.59 s
([many-machines.md](many-machines.md)): the primary was shaking hands with 199 peers in both directions. And a new TLS cluster
collapsed under wide updates, with 40,000 handshakes at once ([rollback-depth.md](rollback-depth.md)).

Both reproduce on one machine. "5 cores" below are part of a busy 32-core AMD EPYC VM, with tmpfs; "idle VM" is such a machine alone.

## A new cluster

`benchmarks/replication/measure_cold_start 200 16 RATE --duration 6s --timeout 4s`, on 5 cores. The longer refusal backoff
([overload.md](overload.md)) had not helped: even one read of all 200 nodes timed out.

| Connections ahead of need | Offered/s | Completed/s | Failed | p50, ms | p99, ms |
|---|---|---|---|---|---|
| All at once | 100 | 2 | 448 | | |
| One at a time, then a pause of 4 times its duration | 100 | 99 | 0 | 41 | 117 |
| All at once (three runs) | 300 | 3-5 | 1,243-1,451 | | |
| Pause factor 4 (two runs) | 300 | 31-36 | 319-1,220 | | |
| Factor 4, and the sweep's connections are paced too | 300 | 279 | 0 | 178 | 827 |
| Factor 16 | 300 | 292 | 0 | 24 | 193 |
| Factor 16, and the sweep's too (chosen; three runs) | 300 | 284-298 | 0 | 19-25 | 78-137 |
| The same | 600 | 504 | 0 | 803 | 1,966 |
| Only the first connection of each node, as the floor | 300 | 297 | 0 | 3 | 19 |

The first fix looked sufficient at 100 updates/s. At 300 its handshakes delayed decisions until the sweep resolved every vote, and
each resolver opened 15 connections on demand. A poll that no request waits for now takes its turn in the same queue.

Never connecting ahead of need is the fastest start, but the first dead coordinator of each pair of nodes would then cost its waiter
three more round trips, and participants need the connections to drop old outcomes. The price of pacing is that cost for a while: by calculation
a primary needs 3 s for 199 peers on loopback, and 20 s with a round trip of 2 ms. A pause in proportion to the handshake still fills
idle CPUs, which is the gap to the last row.

## A failover with 199 peers

`benchmarks/replication/measure_peer_failover.py`: 200 direct clients send 1,000 updates/s, each to node 0 and two others. On 5 cores, with
half the clients and half the rate, the successor served after 200 to 214 ms, and the longest wait was 514 to 803 ms. In a profile its handshake threads were busy for 300 ms,
and the three cores of the other 199 nodes were saturated, about a fifth of that in worker threads.

Idle VM, 16 cores per run and two runs at a time, one disk, `--round-trip-ms 2`. Each row adds to the one above, except the last. The successor
served after 210 to 235 ms in all of them.

| Change | Longest wait in three trials, ms |
|---|---|
| None | 357, 392, 450 |
| The new primary connects to its peers one at a time (pause factor 4) | 288, 303, 373 |
| Peers connect ahead of need only 0.5 to 1 s after the failover | 306, 310, 344 |
| A peer's probe starts its timeout anew for the new primary (later replaced by the next row) | 289, 315, 346 |
| A peer drops its probe, unless a vote has lost its coordinator | 279, 282, 330 |
| The client's revocation follows its `Hello` without the `Welcome` | 274, 287, 305 |
| A follower connects to the other replicas during the election | 292, 332, 356 |
| Instead of the last three: peers open standby connections, like clients | 291, 293, 325 |

Only the first step exceeds the spread. The second cannot work alone: nearly every peer had a vote open on the frozen node, so it had a probe pending and connected at once.
The follower's step and the revocation were kept because the unit tests count their round trips, two and one, and a round trip on the
200 machines took 12 ms at the median. Peers' standby connections gained nothing, and would add handshakes to a node that is only slow.

The first two rows and the follower's counted one or two elections that neither a trial nor its failback explains. Their times were not recorded, and the
count included the final check of all 200 nodes. It now covers only the trials, and was as expected in every later run.

Traces of the slowest updates showed no timeout or backoff in what remains: one revocation and one new attempt each, behind the other waiting updates.

The finished design against the version before it, side by side on an idle VM with tmpfs, three trials each:

| Added round trip | Updates/s | Before, ms | After, ms |
|---|---|---|---|
| None | 1,000 | 320, 345, 369 | 225, 236, 237 |
| 2 ms | 300 | 255, 261, 295 | 229, 255, 259 |

The second row has a lower rate because one thread delays every packet; on 5 cores it was busy for most of the recovery. The 200 machines were not measured again. There
the p99 of a normal update was already 110 ms, which with the detection exceeds 300 ms.

## 4,000 direct clients

`measure_reconnection STOP`, idle VM, two runs each:

| Design | Longest wait, ms | Kept |
|---|---|---|
| Before | 406, 432 | |
| The changes above, of which the revocation applies here | 376, 409 | Yes |
| Also 4 instead of 32 accepts per pass, so that established connections go first | 363, 372 | No: within the spread, and it slows every other burst |
| Also standby connections after 20 instead of 60 ms | 376, 472 | No |
| Also no pass pacing | 335, 379 | See below |

A resumed handshake costs the server 92 to 133 µs, and a bare pre-shared key without a key exchange 95 to 113 in the same `tls_cost` runs. So OpenSSL has
no cheaper handshake, even without authentication of the server. Half of the clients have a request in the outage, and the other half follow
within a second; their handshakes alone need most of the successor's two cores.

The pass pacer reads the whole machine's run queues, so 4,000 waking clients slow a successor whose own cores are free. Its limit has since risen from 10 to 25 ms. With that, on another VM,
pacing only after 250 ms of long queues was tried, in alternating runs:

| Longest wait, ms | Direct, `STOP` | Direct, `KILL` | Proxy, `STOP` | Proxy, `KILL` |
|---|---|---|---|---|
| Pacing at once (kept) | 427, 480, 487 | 336, 339 | 265, 267, 273 | 198, 200 |
| After 250 ms | 400, 438, 459 | 348, 421 | 264, 272, 275 | 201, 202 |

It gains 20 to 50 ms in one column and loses in the next, and only where clients share the server's machine. The first row is worse than the table above; the
VM and the pacer's limit both differ, and were not separated. With the limit back at 10 ms for replicated nodes, direct clients waited 357, 365 and 442 ms after `STOP`, and 272 and 275 ms after `KILL`.

### The order of the resumption

The attempts above tried to make the burst cheaper. But the longest wait depends on its order: if the oldest request resumes first, it waits only for the election, and a later one
has that much longer. In a profile the manager's broadcast took 33 µs per subscriber, in the order of subscription, so the oldest request could hear of the failover last.

A client that suspects its primary now sends a `SubscriptionProbe`, and the manager broadcasts in the order of the recent probes. Every version answers that message. The other option, a notice from
the successor on each standby connection, would have to reach connections that the network holds until their first message.

Longest wait in ms, in alternating runs on a shared machine. "Quarter" is 1,000 clients on 5 cores with all servers on one; "half" is 2,000 clients on 4 cores, which they saturate, with the successor on one.
"Full" is 4,000 clients on 16 cores. "All" adds the [split passes](failure-detection.md) and the other changes of 0.2.1 up to then.

| Scale, signal | 0.2.0 | Ordered broadcast | All |
|---|---|---|---|
| Quarter, `STOP` | 282, 302, 313, 325, 334 | 257, 260, 273, 275, 288 | 240, 254, 258, 261, 293 |
| Half, `STOP`, beside other load | 416, 473, 523 | 485, 494, 616 | |
| Half, `STOP` | 386, 404, 409, 447 | | 326, 332, 358, 358 |
| Full, `STOP` | 420, 460, 475, 504, 508 | | 267, 276, 351, 384, 579; later 292, 293 |
| Full, `KILL` | 402, 437 | | 441, 500; in the earlier series 472, 518 |
| Quarter, `STOP`, proxy | 223, 234, 234 | | 236, 239, 242 |

The second row shows no gain: clients that wait for a CPU lose their order. In a full run that missed, the slowest updates had started 300 ms after the freeze and waited 260 ms for the one handshake
thread, so the result depends on the speed of that core. A second thread on the event loop's core was not tried. The run of 579 ms has no trace.

**`KILL` got worse**, and the trace showed why. The kernel needs over 100 ms to close 4,000 sockets, and the listener lasts longer than they do. A client whose connection closed
cancelled its suspicion and reconnected to the dead process. All such clients then opened their standby connections and probed the manager at once, out of order and during the election, which took 90 ms instead of 35 to 60.
The suspicion now outlasts the close. This was not measured at the full scale.

| `KILL` | 0.2.0 | Cancelled by a close | Kept |
|---|---|---|---|
| Half | 299, 350, 372, 418 | 378, 380, 448, 533 | 316, 323, 389, 389 |
| Quarter | 235, 244, 282, 291, 293 | 210, 225, 229, 229, 244 | 189, 200, 227, 255, 259 |

## Not built

- The manager sends a failure entry to all 600 replicas before any client. The 400 followers could come last.
- A client could leave its `Hello` with the successor during the election. That saves the manager's broadcast, but needs a new message.
- A shorter detection, which is 200 ms of every figure here, would cause more needless failovers.
