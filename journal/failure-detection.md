# Failure detection per pair of hosts

## The problem

In 0.2.1 each primary sent each follower 20 heartbeats a second, and each follower had its own timeout of 200 ms. Every expiry doubled the next
timeout, to keep an overloaded node from failing over again and again. So a frozen host cost 220 ms, a few real failures in a row cost 0.8 s each, and the
timeout grew only after the first needless failover.

## The design

A follower calls `Connection::monitor_peer`. On a stream, a Monitor frame travels toward the primary, and each proxy on the way starts to ping its next hop,
once per link. The follower's proxy pings the primary's proxy, and that one pings the primary through its ring. A silence returns as a Silence frame on
each monitored stream. A direct connection returns false, and the follower keeps its own timeout. All three use `SilenceDetector`.

| Choice | Reason | Option rejected |
|---|---|---|
| A silence is reported | The follower may be the only one to see it | Closing the stream would abort a checkpoint copy at each stall. |
| Only pongs count | A cut in either direction is a silence, and data frames pay nothing | Counting every frame misses a one-way cut while data still arrive. |
| 100 ms for a host, 200 ms for a process | A proxy has short passes and a higher priority; a replica competes for a CPU | 100 ms for both was not tried under load. |
| The primary is pinged all the time | Clients without a proxy give the proxy no sign that it is stuck | Watching only unread ring data costs nothing when idle, but misses those. |
| An idle primary still sends two heartbeats a second, with a timeout of 2 s | Nothing else tells a follower that its own proxy has stopped | A heartbeat from the proxy to each follower wakes every replica. |
| A stall that ends raises the timeout to three times its length | Near misses usually precede a needless failover. A real failure lasts over two timeouts or closes the connection, and so changes nothing. | Doubling at each expiry cannot tell the two apart. |

## Measurements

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

## Not done

- Needless failovers were not counted on the dense cluster. A first stall of a virtual machine of 75 to 100 ms now causes one, where it took 150 to 200 ms.
  `primary_timeout = "400ms"` gives hosts their former 200 ms. The plot of detection time against needless failovers is missing.
- A paused primary on a running host still costs 200 ms. The proxy could read the process's state in `/proc`, and report a stopped one at once.
- A pair of hosts exchanges 40 pings and 40 pongs a second in each direction that has a primary. That is less than before only from about three replicas per pair.
- Clients, other primaries and the managers keep their own timers (`NodeLink`, `ManagerPeers`). They could use `monitor_peer`, once outgoing connections support it.
  A direct connection would need pings in its framing before the replication heartbeat could go entirely.

## Second design: monitor streams and process states

This replaces `monitor_peer` and its frames. [proxy.md](../docs/proxy.md#failure-detection) has the result. Two measurements led to it:

- A killed primary of 1 GiB added 94 ms (66 to 136 in five trials), because the kernel closes its sockets only after it has unmapped its memory.
- 1,000 nodes with three managers and TLS on 8 cores did not serve within 100 s, amid 30 manager elections. With one manager and no TLS they took 36 s and 1,004 elections.

| Option | Verdict |
|---|---|
| A helper process that shares the address space, so that the sockets close first | Not built. The OOM killer and systemd kill both processes. |
| A robust futex in the rings | Not built. It shows an exit, but neither a core dump nor a runnable process. |
| The proxy samples `/proc/PID/task/PID/stat` | Chosen. One read tells exiting, runnable and blocked apart. The read briefly holds the address space, so a proxy could rarely be the one that unmaps it. |
| Reports on the replication stream | Replaced by a stream of their own, which also covers direct connections, servers of one host and managers. Progress of the replication can then refute a report. |

`measure_failover.py --trials 5`, two nodes of 1 GiB, one run of each version on a busy machine. Added milliseconds, as the median and the range:

| Fault | Before | Now | The change that gains it |
|---|---|---|---|
| Primary killed | 94 (66 to 136) | 1 (-2 to 6); the gap is 10 to 14 | The samples of `/proc` |
| Host paused | 99 (91 to 102) | 69 (41 to 71) | A host timeout of 75 ms in place of 100 |
| Host cut off | 100 (90 to 102) | 76 (63 to 79) | The same |

With 20 faults each, the medians held: see [performance-scenarios.md](../docs/performance-scenarios.md#failover). The slowest trials were at load averages above 100, where the p99 without a fault reached 0.9 s.

| Miss | Cause |
|---|---|
| A cut, a paused host, a killed host or proxy: single trials above the target | Not established for each trial. The servers shared their cores and their disk with builds, and the same runs had stalls of that length without a fault. |
| The seconds after a host returns | The returning replica loads its image from the disk that all replicas sync on. With 256 MiB on an idle machine the p99 was 2.0 to 2.3 times normal, in the second of the restart. |
| A killed coordinator's locks: 3.2 to 3.8 ms | The conflicting update alone takes 2.0 to 2.9 ms at the p99. The resolution adds about 1 ms; it was not profiled. |
| `bench fs` at four times its capacity: 80 to 89% | Not profiled. The overloaded clients have 1,024 operations in flight and queue the rest, against 64 in the closed loop, and they share the cores with the servers. |
| A killed proxy: a median of 27 ms, but 9 of 20 trials above 30 | Not separated from the machine's noise. Every connection of the host moves to a direct one with a TLS handshake. |
| The start of 1,000 nodes | [START1](bugs/START1.md) |

Still open:

- The announcements of large requests remain, because a cluster without proxies has nothing else that tells a busy primary from a stopped one.
- Ten minutes of a closed loop on one busy machine had no failover. But on 16 VMs whose hypervisor withheld 20% of the CPU time, and up to 60% on one, runs of 12 s had 2 to 6.
  A host that does not run for 75 ms is a failed host to this detector.
- Pauses of up to 40 ms for 40% of the time did not reproduce the maximum of 10 times the p99 that such VMs show. Its cause is not established.
- The number of timers has not fallen.
