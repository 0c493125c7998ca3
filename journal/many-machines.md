# 200 nodes on 200 machines

Up to "With the proxy", all runs use 200 server VMs of 4 cores, each with one primary and two followers; 4,000 client processes on 50
VMs; TLS; `bench fs --directories-per-node 64`. The VMs share physical hosts (up to 40% steal time), and
their traffic passes through a single-threaded tunnel on each VM.

## The network saturates before the store

The first run offered 300,000 updates/s plus 4 reads each, and achieved 166,000 plus 506,000 with
latencies of seconds. The first guess was the hot node. The floor probe then showed a median of 3 s at
the same rate on the 13 client machines that reported, and at a third of the rate it still saturated on
some (p99 of 25 ms on the median machine, 1.5 s on the worst). At 10,000 requests/s a client machine's
tunnel already takes 70% of a core. The full mix cannot be measured on this network, so the first figures
were for the two halves that it carries: the full update rate without reads, and a
sixth of the full mix.

## What the overload did expose

| Run | Result | Cause | Change |
|---|---|---|---|
| 300,000/s, Zipf 0.8 | 275,000/s, 2.7% timed out, nearly all on node 0 | The hottest directory has 3.5% of all updates. Its machine's tunnel saturated, and the node failed over repeatedly (15 ballots in 25 s of the first run). Each failover added 4,000 handshakes. | Each expiry doubles the primary timeout. TLS sessions resume across servers (`tls.md`). |
| The same | The primary at 100% CPU | Suspected: one lock entry per holder of the directory's words, so that cost grows with latency. A profile at 11,000 updates/s on the hot node had the lock table at only 4.5%. | Equal reads, adds and maxima share an entry. |
| Any short run | The last 200 ms set the p99.9 | Finished clients closed their connections while others still ran. | Clients stay for 300 ms. |

One search, release and acquisition of a compare, an add and a maximum on shared words, three runs each:

| Holders | One entry each, ns | Shared entry, ns |
|---|---|---|
| 10 | 153-235 | 81-145 |
| 100 | 976-1,484 | 105-175 |
| 1,000 | 11,100-14,100 | 450-600 |

The Zipf 0.8 run at 300,000/s was not repeated after these changes: the tunnel of the hot machine is the
limit, whatever the store does.

## Pacing replication batches: no gain

A busy primary sends more replication packets than replies, so batches were spaced by a sixth of the
time to persistence (at most 500 us). `bench kv --rate 72000` on 12 nodes, alternating:

| | p50, ms | p99, ms | Primary CPU | Tunnel CPU |
|---|---|---|---|---|
| One batch per pass | 5.0, 4.5, 4.5 | 14.0, 9.9, 13.2 | 33%, 32%, 28% | 64%, 65%, 57% |
| Paced | 4.6, 4.6, 4.4 | 13.3, 19.2, 10.9 | 34%, 32%, 31% | 64%, 58%, 64% |

Requests probably arrive in bursts already. The change was dropped.

## Failover with 4,000 clients

On 12 nodes, operations on the failed node resumed about 0.4 s after the cut, and the slowest took 0.72 s.
On 200 nodes the slowest took 0.91 s. Detection and election take about 250 ms; the rest is the new
primary's handshakes. Clients now connect to the likely successor while they wait (`tls.md`), which came
after these runs.

## Unexplained

Three runs of the same load on one cluster had an update p99 of 31, 51 (early) and 80 ms (before the
faults), in that order, with the same median. Reads slowed alike. The floor was measured only beside the
first, so it is open whether the machines got busier or the store got slower as its data grew. One suspect
in the store is the move of a dense chunk to a huge page, which blocks the event loop.

## A wrong measurement

Resident memory reached the node's size 2 s after a restart, which would mean 5 GB/s from a disk that
reads 0.9. The loader populates huge pages ahead of the reads, so resident memory says nothing about
progress. The load time comes from the storage benchmark instead.

## With the proxy

The conclusion above, that the network saturates, was half wrong. With one connection per machine and server, the probe carried
1,600,000 requests/s on 100 VMs, because the tunnel batches more as it falls behind. What runs out is CPU time on the physical hosts.

| Machines | Offered updates/s, with 4 reads each | Result |
|---|---|---|
| 50 servers and 50 clients of 4 cores | 300,000 | 186,000/s; 11 needless failovers. The tunnel took over half of each hot machine. |
| The same | 150,000 | 144,000/s, p99 2.3 s. The hottest primary got too little CPU time. |
| 200 servers, 50 clients of 8 cores, Zipf 0.4, one proxy thread | 300,000 | 282,000/s. The proxy used 0.9 of a core, so it looked like the limit. |
| Zipf 0.8, three proxy threads, without the two most starved clients | 300,000 | 284,000/s. The proxy still used 0.85, so it was not. Median latency per machine followed its steal time: 30 ms at 0%, 1.3 s at 10%, 6 s at 30%. |
| Clients spread over the 145 least starved machines | 300,000 | 286,000/s on the 143 that started. Steal time moved with the load, and the floor's p99 rose from 0.4 to 1.4 s. |
| The same | 150,000 | Sustained; `docs/performance.md` has the figures. |

The nodes themselves stayed healthy in the first two 200-machine runs: 300 forced aborts in 10 million commit records. Steal time probably also
explains the drift above, since [storage-stalls.md](storage-stalls.md) found that `bench fs` moves no chunk to a huge page. In one run at 50,000 updates/s
the p99 per 100 ms doubled every 2.05 s; the cause is not known.

## Failover with the proxy

| Fault, on 200 nodes | Slowest update | What it showed |
|---|---|---|
| A partition of one of 50 machines | 1.9 s | No logs were kept. The partition may reach the machines at different times, or earlier overload had doubled the timeouts. Later trials freeze the processes first. |
| A freeze of one of 40 machines | 0.60 s | The new primaries served after 250 ms, but all five were on one machine. Placement now spreads a host's successors; that was not timed by itself. |
| A freeze of one primary | 0.42 s | Detection 205 ms, election 13, taking over 38. The new primary was then 60 to 90% busy for 300 ms, a quarter of it in OpenSSL and half in the kernel. |

A shorter detection would meet 300 ms, but starved machines already fail over needlessly. Opening a follower's links to all peers in advance would triple the
peer connections. Neither was built; [peer-connections.md](peer-connections.md) has what was.

## A second wrong measurement

Restarts on 200 machines took 5 s to more than 10. The same restart had lowered `checkpoint_log_bytes` from 128 to 4 MiB, so each node found its log 30 times too long, and held updates until
a checkpoint ended. With the setting unchanged, 20 nodes took 0.24 to 0.57 s. The run without checkpoints on those 200 machines was lost, because its clients missed their start time.

## The same load per machine, on fewer machines

The full load failed on 250 VMs, whose steal time rose with the load. To tell the store's limit from that of the physical hosts, 0.2.1 ran with the same mean load per machine on fewer of them.

| Server and client VMs | Updates/s, with 4 reads each | Durable p99 / floor | Slowest update in a failover | Highest steal time seen |
|---|---|---|---|---|
| 8 and 2 (commit 0932fcc) | 12,000 | 1.1, 1.5 | 251 ms | 14% |
| 20 and 5 | 30,000 | 1.3, 1.0, 1.2 | 308, 256, 263 ms | 37% |
| The same | 45,000 | 1.2 | | |

Client machines were 24 to 55% idle at the reference load, and still 18 to 34% at 1.5 times it. No failover was needless. So the cost per machine is not what failed at full size.
These runs say nothing about the hottest node of 200, which gets four times the updates of the hottest of 20, or about connections to 200 servers.

The read rates of the overloaded runs above included reads that finished after the measured time, so they were too high. The benchmark now counts reads as it does updates.

## With host links and the host journal

[docs/performance.md](../docs/performance.md) has the figures. The 200 machines and the full nodes ran commit 1a31c10, and the 1,000 nodes 559960a.

On 200 server VMs the reference load was sustained for the first time. One node changed its primary twice in those 60 s without a fault; the VMs lost 6% of their CPU time. The run with
reads is missing, because I scheduled it too early for its set-up. While the 200 hosts started, the first leading manager lost its term within a second, and 179 elections were repeated.
The leadership also moved several times under load, which no client noticed.

With 1,000 nodes at 1,500,000 updates/s, the hottest primary's thread was 80% busy and its queue grew. The skew gives its hottest directory over 2% of all updates.

### Full nodes

| Observation | Cause | Change |
|---|---|---|
| `minitx load` from a pipe ran at 13 to 15 MiB/s. | The overwrite check read the node before each chunk, so one chunk was in flight. | One check covers up to 32 MiB that arrive without a pause: 50 and 90 MiB/s. |
| During that load, the managers called three hosts slow, and moved one node's primary three times. | Unknown. I suspect that the response time includes the queue of bulk data, but a simulated queue did not reproduce it. | None |
| One follower fell so far behind the load that it copied the node again. | Not examined | None |
| The first rebuild waited for room. | A host with 13 GiB free offers less than twice the checkpoint. | None; the second attempt had a spare host. |
| A restart with one manager's host down took 6.3 s. | 3.8 s until the two other managers elected a leader, and 2 s of waiting for the missing node's state | None |

## The dense cluster with the host journal

The 60 s runs without reads ran 7bab57e, and the faults db1026b. [docs/performance.md](../docs/performance.md#dense-cluster) has their figures.

| Commit | Updates/s | p99, ms | Server CPU per update, µs |
|---|---|---|---|
| ccde388 (0.2.1) | 75,000 | 76 | 528 |
| c533c4f, with host links | 300,000 | 69 | 169 |
| 7bab57e, with the host journal | 300,000 | 42 | 133 |

The rows ran on different VMs, and those differ. An hour before the final runs, an earlier commit on other VMs had a p99 of 88 ms at 600,000 updates/s and 91 ms at 800,000, in runs of 10 s.
The final VMs gave 119 and 737 ms.

### Four reads per update

| Commit | Duration | Updates/s | p99 | Failed operations | Hottest primary's thread |
|---|---|---|---|---|---|
| An earlier one, on other VMs | 8 s | 300,000 | 68 ms | 0 | 72% |
| 7bab57e | 60 s | 298,000 | 1.8 s | 119, and 12 needless failovers | 93 to 94% |
| A second run on the final VMs | 60 s | 282,000 | | 133,000 | |
| db1026b | 60 s | 298,000 | 4.5 s | 162 | |

The floor's p99 was 125 ms for updates and 35 ms for reads. The hottest primary's profile is flat: its largest entries are `remove_access` with 5%, `find_holder` with 3.7% and
`create_contention_report` with 2%. I did not run both commits on the same VMs, so it is open whether the VMs were slower or the code is.

The needless failovers had one known cause. Read rounds that a follower's proxy answered suppressed the heartbeats to that follower. 73dabf5 fixed it, but the rate stayed out of reach.
