# Links between hosts, shared rings and pacing

## Problem

With three replicas, 0.2.1 carried 50,000 to 75,000 updates/s on the dense cluster (200 nodes on 16 server VMs of 8 cores, 4,000 client processes
on 16 more), for 600 to 700 µs of server CPU each. Each of 600 replicas and thousands of connections saw one message at a time, so no packet, wake-up or
sync was shared.

The *quarter cluster* below has 50 nodes on 4 server VMs, 1,000 clients on 4 VMs and 75,000 updates/s. Its runs last 6 s, and its VMs lost 2 to 12% of
their time to the hypervisor, which moves the p99 more than most settings do. CPU times are per update.

## Structure

| Question | Chosen | Rejected, and why |
|---|---|---|
| Threads of a proxy | Each is a whole relay with its own links, and a server has rings to all of them. | Threads that hand messages to each other need a queue and a wake-up per hop. |
| How a host finds another's proxy | One more port. | A replica could pass an accepted socket to its proxy, which needs no port. But then a link depends on one replica's health while it opens. |
| A host without a proxy | The stream's bytes are replayed on a direct connection. A link sends nothing before the peer's hello, so "no route" is exact. | 0.2.1 let each server terminate links itself. That was a second way to do the same thing, and is deleted. |
| Wake-ups | One byte on the Unix socket that also reports death. It is drained at every 16th event. | An eventfd per direction triples the descriptors: 4,000 clients and 600 servers with 8 rings each would exceed the limit of 20,000. A peer can also make it block. |
| Ring memory | 256 KiB each way, and the writer returns to the first byte whenever the ring is empty. | A ring that only advances touches all its pages: 2 GiB for 4,000 clients. |

## Pacing

The first idea was a slot length proportional to the message rate. On paper it halves a closed loop that already batches by itself, such as 64 clients with 16
requests in flight each. What costs is writes, so the controller counts writes, and sets the slot that holds them to a rate. Clients' rings are not
counted: with one request in flight, a client needs its wake-up whatever the slot, and the controller would only lower the throughput.

Quarter cluster, with the proxy holding each ring's input until the slot ends:

| Packets/s | Wake-ups/s | p50, p99 (ms) | Syncs per update | Replicas, proxies (µs) |
|---|---|---|---|---|
| 8,000 | 48,000 | 16.1, 31.2 | 0.91 | 161, 40 |
| 4,000 | 24,000 | 18.2, 34.3 | 0.90 | 153, 35 |
| 2,000 | 24,000 | 21.0, 43.0 | 0.80 | 156, 35 |
| 2,000 | 12,000 | 22.0, 72.7 | 0.54 | 127, 27 |

I expected the cost to be proportional to the number of batches. It is not: a batch adds about 80 µs, and about 95 µs per update remain.

Two ways to pace a server were built. The proxy *holds* its input, or the server *sleeps* until the slot ends and then handles input, disk completions and timers together:

| | Holds | Sleeps (chosen) |
|---|---|---|
| Quarter cluster, 24,000 wake-ups/s: p99, replicas' CPU | 41.0 ms, 162 µs | 34.8 ms, 165 µs |
| One 32-core machine, 16 nodes, 24,000 updates/s, 40,000 wake-ups/s (the default there): p99, servers' CPU | 6.7 ms, 429 µs | 6.6 ms, 448 µs |
| The same, 20,000 wake-ups/s | 8.0 ms, 286 µs | 8.1 ms, 210 µs |
| The same, 10,000 wake-ups/s | 9.5 ms, 226 µs | 10.6 ms, 143 µs |
| One machine, 200 nodes of one replica, saturated: updates/s, servers' CPU | 228,000, 56 µs | 239,000, 48 µs |

These are single runs. 0.2.1 had 6.2 to 6.8 ms and 371 to 376 µs in the second row. Commit 983409a has the holding variant.
On one machine the default keeps 0.2.1's latency and saves no CPU time; the setting trades one for the other. Its 48 logs share one disk, which probably sets
the median of 3.8 ms in both versions, so only a shared journal could improve both.

One wrong measurement: with slots of exactly 4 ms, `/proc/stat` showed 63 µs for a whole machine whose servers alone used 143. The slots were in phase with the
kernel's tick. The limits are now 3.9 ms and multiples of it.

A limit of 3.9 ms was too short for 200 busy servers on one 32-core machine. With up to 15.6 ms, alternating runs of 10 s at 300,000 offered updates/s gave
240,000, 245,000 and 271,000, against 203,000 (with steal time), 237,000 and 231,000 on 7690f16. Server CPU time fell from 61-76 to 48-60 µs per update.

## Connections within a host

With every connection relayed, one client on an idle loopback cluster became much slower. Medians in µs, ranges over four 8-core VMs:

| | 0.2.1 | Relayed | Relay spins 50 µs | Relay spins 300 µs |
|---|---|---|---|---|
| One replica | 279-451 | 443-503 | 431-735 | 319-427 |
| Three replicas | 427-631 | 583-775 | 459-799 | 415-711 |

Spinning recovers most of it, for a whole core while any client is active. At 64 clients the two were level. So servers of one host connect directly, and
clients do until the proxy has 100 of them.

## Attempts on the remaining CPU time

The profile is flat: no function has more than 3% of a replica's time, and user code takes over half. The same update costs the servers 48 µs on a saturated
machine, where nothing sleeps, so the cost is that of running cold after each wake-up.

| Attempt, quarter cluster, three alternating runs | Replicas (µs) | Clients (µs) |
|---|---|---|
| Unchanged | 157-163 | 160-174 |
| Link-time optimization | 152-161 | 169-171 |
| That, and huge pages for the heap | 160-162 | 166-169 |

Neither is kept.

## Attempts on the latency of the whole dense cluster

At 300,000 updates/s the median is 31 ms, against 10 to 12 for the floor probe. The server VMs are about 65% busy on average, and in each slot all their
replicas want a CPU at once. `schedstat` shows where the time goes: a relay thread runs for 30 to 40% of the time and waits for a CPU for another 25%, a replica runs for 11% and
waits for 23%, and the VM's network tunnel, one thread, runs for 55% and waits for 15%. Single runs of 6 s on one cluster:

| Variant | p50, p99 (ms) | Replicas (µs) |
|---|---|---|
| Unchanged, twice | 34.3, 75.8 and 31.0, 87.0 | 138, 136 |
| Relay threads under `SCHED_RR`; they then wait for 2% | 33.3, 87.0 | 140 |
| Each server's slots at a random phase | 34.3, 79.9 | 137 |
| 48,000 wake-ups/s | 32.8, 70.7 | 136 |
| Servers under `SCHED_BATCH`, twice | 31.0, 66.6 and 31.0, 65.0 | 133, 132 |
| That, with 48,000 wake-ups/s and 16,000 packets/s | 30.7, 73.7 | 129 |
| `SCHED_BATCH`, and 4 replication partners per host instead of 12; 30% fewer packets | 26.1, 76.8 | 143 |
| That, with 100,000 wake-ups/s | 22.8, 98.3 | 142 |
| Data directories in memory | 30.5, 79.9 | 162, with worker threads for the writes |

None is kept. The p99 follows the stolen time, which was 2 to 6% of all server time and up to 2.5 cores of one VM. Few partners lower the median, but put a failed
host's primaries on 4 hosts that have little CPU time to spare. `SCHED_BATCH` is the best candidate; what it costs beside other programs is unmeasured. The
proxy's nice value has no effect between sessions while the kernel's autogroups are on.

With four reads per update the hottest node is the limit. It gets about 60,000 requests/s, and its thread runs for 67 to 75% of the time and waits for a CPU for the
rest. Its queue then fills every client's 64 slots. Its profile is flat, and sockets and TLS are already off it. I first blamed the network, because a counter
added the tunnel's bytes to its carrier's, and then the client VMs, which are 87% busy; 24 and 32 client VMs did no better than 16.

## The last series on the dense cluster

[docs/performance.md](../docs/performance.md#dense-cluster) has the figures. The three runs of 60 s had a p99 of 74.8, 68.6 and 63.5 ms. The floor had 24.1 ms with
an interval of 2 ms and 21.0 ms with 1 ms. On the same VMs ccde388 had a p99 of 75.8 ms at 75,000 updates/s, and its replicas used 528 µs per update (one run of 10 s).
`client_confirms_reads` at 200,000 updates and 800,000 reads per second halved the appends, but raised the p99 from 139 to 240 ms (one run each), so it stays off.

A first attempt at the series ended when two replicas crashed in `Executor::admit_prepare`. That binary was built while its source tree was being rebased, so
it probably mixed two layouts of `Executor`. That is not proven. After a clean build, no process crashed in the whole series.

## Packets set the round trip

With the [host journal](host-journal.md), the servers had CPU time to spare, but the median stayed at 28 to 31 ms. I expected shorter link slots to help. They made
it worse, so I timed a UDP echo between two VMs under the load. The idle round trip of 2 to 3 ms had become 8: each VM's network tunnel is one thread, and packets
queue in it. Dense cluster, 300,000 updates/s, single runs of 5 s on the same VMs, each row added to the one before:

| | Packets that servers send per update | Echo, median (ms) | p50, p99 (ms) |
|---|---|---|---|
| Host journal | 1.20 | 8.5 | 29.4, 60.4 |
| Each link's slots start with its own writes | 1.17 | 6.4 | 27.1, 54.3 |
| 4 replication partners per host instead of 12 | 0.84 | 4.6 | 21.5, 49.2 |
| One link from a client host to a server host instead of two | 0.63 | 2.6 | 18.9, 58.4 |
| Link slots of 2 ms, and eight polls per slot; not kept | 1.39 | 5.4 | 21.8, 127 (one VM lost 3.6 cores) |

The fourth row used one proxy thread per client host, which was 68% busy and would not carry the reads. The kept version gives each client a ring to two threads,
which divide the server hosts. On other VMs it had 0.70 packets per update, and a p50 and p99 of 17.2 and 46.6 ms at 12,000 wake-ups/s and of 15.2 and 33.3 ms at 20,000,
for 135 and 147 µs of server CPU time. The default is between them. Four partners had lost before, when the followers used the CPU time that a failover needs.

## CPU time of a primary

A primary's profile is flat, and mostly cache misses: it has 4,000 streams, and a reply leaves several passes after its request. Three changes aim at those misses:
prefetching the streams of a ring's frames, prefetching the connections of released replies, and writing a small message straight into the link's queue. They were
not timed separately. In the hottest host's profile with reads, `ByteQueue::append_chunk` and `FramedConnection::flush_output` (3% of user time) disappeared, and
the stream lookup fell from 5.0% to 3.7%, on different VMs.

With 64 clients of 16 requests in flight on one node, where caches are warm, an update costs about 3.0 µs against 1.9 in 0.2.1. The compact encoding is 13 points of
that profile, the search for zeros 3 and the scheduler's clock 2; the rest is spread over some 60 small functions. Link-time optimization gave +6%, +16% and -17% in
three pairs on an overloaded machine, and is not kept. Its first build crashed, which exposed two classes named `LockOwner` in one program.

## One sync per host: postponed

[host-journal.md](host-journal.md) later showed that this estimate was wrong.

At 300,000 updates/s with reads, a server VM spent 4.3% of its time submitting log writes and about 5% in the kernel's disk workers, of 67% busy. The kernel
already merges flushes: 0.32 per update, for 0.50 syncs. A shared journal could save at most a seventh there, and would not remove a follower's wake-up, which
costs more. With the data directories in memory the latency did not change. It would help most on one machine, as noted above.
