# When participants take over from a coordinator

## Problem

A coordinator that dies or is descheduled between its prepares and its decisions leaves locks behind. Sinfonia
frees them after a timeout, so every waiter stalls for that long. Resolving too early aborts healthy
minitransactions whose prepares are still in flight. [in-doubt-resolution.md](in-doubt-resolution.md) has the protocol; this entry has the timing.

## Measurement

`minitx bench hot --scenario killed-coordinator`, `stopped-coordinator` and `cut-coordinator` inject a fault into a real process after each of the first five messages of a
three-node commit. They time a conflicting durable minitransaction from the fault, its own commit included.
[earlier-figures](earlier-figures.md#dead-coordinators) has the current figures.

The first runs shared their machine with builds, and their tails (4 to 62 ms) measured that. Even on VMs of their own, the p99 follows the hypervisor: on 20 VMs at once it was
2.2 to 24 ms after a kill, and the same minitransaction **without a fault** took 1.4 to 15 ms. The benchmark now reports that baseline.

### The tail after a kill, with three replicas

The p99 was 5.6 ms against a target of 5, and the guess was the kernel's teardown of the process. Split by step, only the three steps before the decision had that tail, although
the teardown is the same in all five. There the connection closes while the vote is not yet replicated, so the resolver may not count it (S12). It then waited for its
next round, and that interval is twice the time to a decision, which includes a sync. It now continues when the log reports the replication.

| Three 8-core VMs, two alternating runs each: p99, ms | VM 1 | VM 2 | VM 3 |
|---|---|---|---|
| Next round | 5.7, 6.3 | 6.5, 7.2 | 9.6, 15.0 |
| On replication | 3.7, 4.4 | 4.3, 4.0 | 10.6, 9.6 |
| Without a fault, in those runs | 2.7-4.0 | 3.3-3.8 | 5.0-12.4 |
| On replication, with `--ack early` | 2.4 | 2.4 | 7.2 |

Pinning the servers and the victim to different cores, before the change, gave 13-16 ms instead of 17 on a slow VM.

### A silent network cut

To the participants it looks like SIGSTOP, but the coordinator keeps sending, times out, and gets its old packets retransmitted later. The cut must take effect within the 1 ms that a waiter
grants a coordinator, or it hides that wait; so the benchmark writes a router's `ip_forward` switch instead of running `nft`. Taking the link down would not be silent.

The median is up to 0.7 ms above that of SIGSTOP on quiet VMs, with TLS, which the cut's cluster needs. In about 9,400 short cuts and 400 that outlasted the coordinator's timeout, the coordinator
always reported the true outcome. Nothing in the product had to change.

### Losing 10% of the clients

With `bench fs --clients 200 --rate 10000 --kill-fraction 0.1` on one VM, the worst 100 ms at the kill have 4 to 6 times the normal p99. To separate the kernel's teardown of 20
processes from the servers' handling, the victims ran as a second benchmark. The table has the worst of the three 100 ms around the kill, over the median before it, for the 180 others.

| The 20 victims (8-core VMs, 1 replica unless noted) | Runs | Median | Range |
|---|---|---|---|
| Are not killed | 8 | 1.4 | 0.9-3.7 |
| Share the cores and the cluster | 6 | 3.4 | 1.9-5.0 |
| Share the cores, but use another cluster | 8 | 2.3 | 1.2-2.9 |
| Use the same cluster from two cores of their own | 6 | 1.8 | 1.1-3.1 |
| Use the same cluster from another VM | 12 | 1.6 | 0.9-2.3 |
| The same, 3 replicas | 12 | 1.4 | 0.7-2.5 |

Eight more runs on slow VMs missed their start time. Processes that the servers never saw cause about half of the excess, and with the victims on another machine little is left: three
intervals before the kill give 1.3 and 1.5 in the same runs. A p99 over 100 ms is the tenth slowest of 1,000 updates, so one stall of 2 ms sets it. The servers were not changed.

## Should participants resolve a contended vote at once?

By default, a vote that blocks a waiter gives its coordinator two round trips, and at least the 1 ms that its other prepares may take to arrive.
`experiments/eager_resolution.patch` starts at once instead, either by polling the other participants or by sealing their votes, which saves a further round trip.

`--scenario deadlock --nodes-per-update 3`, one replica, data in tmpfs, three alternating runs. The starved clients ran at nice 10 on two
cores with four busy loops, while 500 updates/s from other clients observed the same word.

| | Default | Poll at once | Seal at once |
|---|---|---|---|
| 32 clients, closed loop: commits/s | 1,989-2,349 | 2,233-3,394 | 1,006-1,013 |
| Its attempts per commit | 1.00-1.01 | 1.00-1.01 | 3.16-3.25 |
| 1,000 updates/s: p99, ms | 4.7-9.7 | 5.8-6.8 | 121-180 |
| Observers of starved clients: p99, ms | 4.1-4.5 | 2.8-6.9 | 5.2-11.5 |
| Stopped coordinator: p50, ms | 1.5-1.6 | 0.7-0.8 | 0.7-0.8 |

Sealing at once aborts every minitransaction that is still queued on another participant. Polling at once saves 0.8 ms behind a stopped coordinator, and is otherwise
within the noise. It adds a query and a reply per participant to each contended commit, and it aborts a prepare that a peer's query overtakes, which
loopback makes rare and a real network does not. The default stays.

Neither variant pushes votes without forcing an abort. That would avoid those aborts, but needs a new message and was not built: the most that it can gain is the same 0.8 ms.
