# Failure detection per pair of hosts

## The problem

In 0.2.1 each primary sent each follower 20 heartbeats a second, and each follower had its own timeout of 200 ms. Every expiry doubled the next
timeout, to keep an overloaded node from failing over again and again. So a frozen host cost 220 ms, a few real failures in a row cost 0.8 s each, and the
timeout grew only after the first needless failover.

## The first design

A follower calls `Connection::monitor_peer`. On a stream, a Monitor frame travels toward the primary, and each proxy on the way starts to ping its next hop,
once per link. The follower's proxy pings the primary's proxy, and that one pings the primary through its ring. A silence returns as a Silence frame on
each monitored stream. A direct connection returns false, and the follower keeps its own timeout. All three use `FailureDetector`.

| Choice | Reason | Option rejected |
|---|---|---|
| A silence is reported | The follower may be the only one to see it | Closing the stream would abort a checkpoint copy at each stall. |
| Only pongs count | A cut in either direction is a silence, and data frames pay nothing | Counting every frame misses a one-way cut while data still arrive. |
| 100 ms for a host, 200 ms for a process | A proxy has short passes and a higher priority; a replica competes for a CPU | 100 ms for both was not tried under load. |
| The primary is pinged all the time | Clients without a proxy give the proxy no sign that it is stuck | Watching only unread ring data costs nothing when idle, but misses those. |
| An idle primary still sends two heartbeats a second, with a timeout of 2 s | Nothing else tells a follower that its own proxy has stopped | A heartbeat from the proxy to each follower wakes every replica. |
| A stall that ends raises the timeout to three times its length | Near misses usually precede a needless failover. A real failure lasts over two timeouts or closes the connection, and so changes nothing. | Doubling at each expiry cannot tell the two apart. |

## Its measurements

Four hosts in network namespaces, with TLS and proxies, three replicas, no client load. Each fault lasted 0.9 s and hit the current primary of node 0, 0.7 s after
the cluster was healthy again. The figure is the time from the fault to the log line of the serving successor, in one run. Other work kept the 32 cores at a load average
above 100, and the new version was compiled without optimization, so the times after the detection are too long.

| Fault, in this order | Before: detection by both followers | Before: serving | Now: detection | Now: serving |
|---|---|---|---|---|
| Host paused | 212 ms | 236 ms | 91 ms | 133 ms |
| Host paused | 356 ms | 377 ms | 102 ms | 160 ms |
| Host paused | 802 ms | 840 ms | 118 ms | 173 ms |
| Host paused | Over 900 ms | | 95 ms | 153 ms |
| Host cut off | Over 900 ms | | 84 ms | 131 ms |
| Only the primary paused | Over 900 ms | | 235 ms | 319 ms |

Under client load the machine was too busy to show a gain. With release builds, `measure_failover.py --rate 300 --workload kv` gave longest gaps of 203 to 232 ms before and
258 and 318 ms now for a paused host, and 245 to 476 ms before and 229 and 606 ms now for a cut. The p99 before the fault was 42 ms to 2.2 s, and one of the four new trials
had a second election. Such stalls also raise the timeout. Repeat this on an idle machine.

## One detector per link

The first design left a paused primary at 190 ms, and had three mechanisms on each link. `FailureDetector` replaces them, with fixed times.

| Choice | Reason | Option rejected |
|---|---|---|
| Every frame but a ping counts | A pong can wait behind a megabyte of log. TCP itself stops the data of a one-way cut once its window is full. | Only pongs: 50 ms would be too short for a catch-up on a slow link. Counting pings too hid a one-way cut for 1.4 s. |
| The proxy reads `/proc/PID/task/PID/stat` of a silent process | Time alone cannot tell a stopped process from one that waits for a CPU. The state can, so no timeout has to adapt. | A timeout that follows stalls reached 800 ms on exactly the loaded clusters that the target concerns. |
| Only the states `T` and `t` get 50 ms | The first version included sleeping processes. In one run of the dense cluster it logged 37 stalls of 30 ms, 11 of 40 and three longer ones, and one primary failed over alone. Its host answered meanwhile; the likely cause is a slot's timer on a stolen CPU. | |
| `PF_EXITING` is a failure | The kernel frees a killed process's memory before it closes the sockets. | A pidfd signals later still. |
| The ping rate follows the link's traffic | An idle link has 10 pings a second, against 40 to a host and 20 to a process before. | A fast rate after each frame: the idle heartbeats would keep it up. |
| The relay's own thread, at nice -10 | It is the thread whose stall matters. | A real-time thread needs a privilege, and a second check that the relay runs. |

A pair of hosts still has one link, and so one detector, in each direction that has a primary.

### What it did not replace

| Kept | Reason |
|---|---|
| `HeartbeatMonitor`, with its adaptive timeout | A direct connection has no observer of the peer's state, and all replicas of a loopback cluster are direct. |
| `kMinPeerSilence`, `check_silent_participants` | They bound how long locks wait for a silent node, from 20 ms on, and also work without a proxy. The detector is slower. |
| `LinkOpeningQueue` | Without proxies, a cold cluster still collapses under 40,000 handshakes. |
| The liveness timers of `NodeLink`, and the managers' heartbeats | Outgoing connections are not monitored. That would need pings from every client host. |

`NodeLink`'s suspicion timer, `StandbyConnection`, `PreconnectedNetwork` and the ordered broadcast are gone. They hid TLS handshakes, which streams do not have.
By the figures in [tls.md](tls.md), 4,000 direct clients lose about 200 ms; that was not measured again.

## Where the rest of a failover went

On the dense cluster, killing a host's processes made the slowest update 1.0 s. The reproduction has 48 nodes on four hosts in namespaces, 1,000 clients, 20,000 updates/s and forced slots:

```sh
measure_failover.py kill_host --trials 1 --nodes 48 --clients 1000 --rate 20000 --setup-seconds 8 --settings '{"proxy_wake_ups_per_second":3000}'
```

| Idle 32-core VM, three alternating runs | Last of 12 new primaries serves, ms | Slowest update, ms |
|---|---|---|
| Before | 121, 121, 115 | 226, 210, 222 |
| Managers and failing-over replicas are not paced | 54, 50, 58 | 171, 164, 195 |

| Further cause | Evidence | Change |
|---|---|---|
| The waiting requests were paced again | The slowest update ended over 100 ms after the election | Pacing resumes 200 ms later. |
| A client's first request to a new primary paid for the handshake | The p99 stayed 10 to 20% higher for seconds | Clients reconnect unasked. Within 200 to 400 ms that doubled the p99 for 200 ms, so it is now 0.5 to 1 s. |
| Each batch of failure entries went to 4,000 clients, ahead of the next one's messages | On the dense cluster, the time from an entry to its serving primary grew from 15 to 80 ms within one failover | A pause between broadcasts. |

The manager's writes were a wrong suspect: they were batched already. In the dense cluster's logs, the last primary served 230 ms after the first sign of the failure before the
detector and the change of the placement, and 137 ms after it with them. The pause between broadcasts came later.

With all changes, and the host journal, one run of the reproduction had a slowest update of 133 ms after a kill (88 added), and 261 ms after a pause (221 added).

## Detection time against needless failovers

`measure_failover.py none --trials 1 --clients 320 --rate RATE --bench-arguments '--timeout 1s' --settings '{"primary_timeout":"60ms"}'`: four nodes on an idle 32-core VM, one run of 10 s per cell.

| `primary_timeout` | Detection of a host | 100,000 updates/s | 600,000 offered, 160,000 completed |
|---|---|---|---|
| 200 ms | 60-70 ms | 0 | 0 |
| 60 ms | 18-21 ms | 0 | 0 |
| 20 ms | 6-7 ms | 0 | 2 |

Overload alone would thus allow a third of the default, but a shared machine does not. Ten minutes at 5,000 updates/s, beside a load average of 75 to 90, had no failover and three stalls of 30 ms.
At a load average of 160, updates took up to 2.6 s without any fault, and nine clusters changed 28 primaries in three minutes that no fault had hit; their causes were not examined.
The default is the longest that can meet 100 ms.

## The cost of a killed proxy

A killed proxy added 108 ms, against 44 ms for its whole host. The suspect was the recovery of the host journal: each follower on that host reads 8 MiB
with one direct read. The election needs none of those followers, because the node that lost its primary has its followers on other hosts.
But all hosts of the benchmark share one disk. Under `strace`, six such reads took 31 to 68 ms each, and one `fdatasync` of another host took 44 ms and returned
together with a read. A separate test had two threads that read 8 MiB each, and one that synced 4 KiB in a loop (medians of 12 runs):

| Size of a read | Duration of the reads | Syncs meanwhile |
|---|---|---|
| No reads | 49 ms of sleep | 87 |
| 8 MiB | 17 ms | 1 |
| 1 MiB | 21 ms | 6.5 |
| 256 KiB | 32 ms | 21.5 |
| 64 KiB | 52 ms | 79 |

Reads of 256 KiB were then tried in the product, with `measure_failover.py kill_proxy --trials 4 --rate 1000 --setup-seconds 6`: three alternating runs each, one cluster at a time,
beside a load average of 78 to 131 on 32 cores. The last two columns are medians of all trials, from the first log line of a failed link.

| Size of a read | Added time per run: median/maximum, ms | The new primary serves | The last follower has recovered |
|---|---|---|---|
| 8 MiB | 29/45, 50/62, 58/90 | 32 ms | 26 ms |
| 256 KiB | 55/81, 38/103, 64/92 | 29 ms | 51 ms |

The updates gained nothing and the recovery took twice as long, so the single read stays. The 108 ms came from nine clusters on one disk at 5,000 updates/s each, which
was not repeated. Hosts with their own disks would show whether any difference remains.

## Not done

- A killed proxy costs 65 ms more than a killed host. The [shared disk](#the-cost-of-a-killed-proxy) is the likely cause, but that is not proven. Ten kills in a row added only 3 ms at the median, probably because the connections were still direct.
- Ten consecutive pauses, cuts and proxy kills each changed one primary that the fault had not hit. The benchmark cannot tell that from a failback.
- Ten minutes at full load without a fault.
- The plot of detection time against needless failovers on virtual machines. The proxies' stall lines of one long run would give it.
- Idle heartbeats and reports to the managers still grow with the replicas, at about twelve messages a second each by the code's intervals. The CPU time of an idle dense host was not measured again.
- A relay keeps its own slots during a failover, which add several milliseconds to each of about fourteen hops on a dense host.
