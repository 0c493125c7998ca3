# Figures of earlier releases

The manual held these figures and run logs until 0.3.0, which changed the transport, the reads and the scheduler. They are kept as they
stood, so "today" means 0.2.1, and some of the commands have changed since. [docs/performance.md](../docs/performance.md) has the current figures.
The sections that name release 0.3.0 in their titles left the manual with 0.5.0.

## Performance

The reference load is a render farm's file-system metadata: 200 nodes, 2 TB, 4,000 client processes and
300,000 durable updates per second. Every run checks every answer and uses the default settings.
Open-loop latency runs from an operation's scheduled start, retries included.
Commit c9c1c8d has today's commit path, except for allocations from an exhausted bitmap.
[benchmarks.md](../docs/benchmarks.md) explains the commands, and [performance-scenarios.md](#failure-and-contention-scenarios)
has failover, contention, dead coordinators and the client interfaces.

The **floor** is a probe that does only the round trips and the sync, at the same request rate on the
same machines ([benchmarks/README.md](../benchmarks/README.md)).

### Many machines

Each server VM has 4 AMD EPYC cores and each client VM 8. Nodes have three replicas and use TLS, and a client VM runs 80 client
processes behind one [proxy](../docs/proxy.md). A tunnel on each VM carries its traffic, with a round trip of about 2 ms and
more than a core of CPU time under load. The VMs share physical hosts, and some lose up to half their CPU time to the hypervisor.
A run lasts 8 s, and its floor runs within a minute of it, with 1.36 requests per update and one per read.

```sh
minitx bench fs --directories-per-node 64 --warm-up 2s --timeout 5s --rate R --read-ratio 4 \
    --clients N --first-client K --total-clients C --start-at T
```

#### A tenth of the reference load

20 nodes of 1 GiB on 20 server VMs, 400 client processes, and 30,000 updates/s plus 120,000 reads/s. The mean load per machine is that of the reference
load. **It is an easier test**: the hottest node gets about a quarter of the updates that it would at full size, a node has 19 peers, and more messages share each connection.

Medians and ranges of three runs of c9c1c8d, with no machine left out. No operation failed, and every answer was right.

| | p50, ms | p99, ms | p99.9, ms | Floor p99, ms | p99 / floor (target 2) | p99.9 / floor p99 (target 5) |
|---|---|---|---|---|---|---|
| Durable update | 10.8 | 27 (26-28) | 35 (33-39) | 22 (22-27) | 1.2 (1.0-1.3) | 1.5 (1.3-1.8) |
| Read | 6.5 | 20 (19-22) | 27 (26-31) | 17 (14-17) | 1.1 (1.1-1.5) | 1.6 (1.5-2.2) |
| Early update, against a floor without a sync | 11.0 | 29 (29-31) | 39 (38-43) | 21 (20-22) | 1.4 (1.3-1.5) | 1.9 (1.8-2.0) |

The other rates of the plot are one run each:

![Latency against load](plots/latency-against-load.svg)

In three further runs, with `--kill-fraction 0.1 --watch-node N`, that node's machine is frozen, and loses power 2 s later. No operation failed, and nothing was
rolled back. The plot shows the run with the longest wait.

| Measurement | Result | Target |
|---|---|---|
| Other updates: the worst p99 per 100 ms during the failover, over its median before | 1.1, 1.2, 1.6 | 2 |
| Slowest update on the failed node | 256, 263, **308** ms | 300 ms, **missed** in one run |

![Update p99 over time](plots/failure-timeline.svg)

When all 20 servers lost power at once and restarted about a second later, the slowest update took 1.7 s, and `fs check --journal` found every acknowledged update (one run).

#### 200 machines

200 server VMs, 50 client VMs and 4,000 client processes. Each row is **one run** at commit 3bfbdf7, before 0.2.0, with `--warm-up 4s`.

**The target load of 300,000 updates/s plus 4 reads each is not sustained on these machines.** With the clients on 48 machines
and three proxy threads each, the cluster completed 284,000 updates/s, and every answer was right. But the
client machines that were short of CPU time fell behind, so 216,000 operations timed out and the p99 is infinite. The median client machine had an
update p99 of 442 ms, and the floor a p99 of 387 ms. The hottest primary used 0.64 of a core, and the median server machine was 42% idle.

The table is for **half that load**, with 60 clients on each of 35 client machines and 17 or 18 on each of 110 server machines. No operation failed.
The second figure of a pair leaves out, for minitx and the floor alike, the two or three client-carrying machines that lost over 25% of their CPU time.

| 150,000 updates/s and 600,000 reads/s | p50, ms | p99, ms | p99.9, ms | Floor p99, ms | p99 / floor (target 2) | p99.9 / floor p99 (target 5) |
|---|---|---|---|---|---|---|
| Durable update | 21 | 950; 112 | 1,556; 246 | 117; 104 | **8.1**; 1.1 | **13**; 2.4 |
| Read | 12 | 934; 63 | 1,524; 133 | 82; 49 | **11**; 1.3 | **19**; 2.7 |
| Early update, against the floor with a sync | 26 | 201; 150 | 455; 262 | 99; 77 | **2.0**; 1.9 | 4.6; 3.4 |

Bold figures miss a target. A starved machine hurts minitx more than the floor, whose client is two threads and not 60 processes.

An update takes 1.002 to 1.014 exchanges. That depends on the benchmark's warm client caches, and on its
reserving directory space in advance ([filesystem.md](../docs/filesystem.md)). Early acknowledgments gain nothing
here, because a sync is faster than a round trip to a follower. Starved server machines cause needless failovers: 12 changes of primary in ten minutes of these loads.

A run of the half load lost one machine and 10% of the clients. No operation failed, and nothing was rolled back. The figures leave out three starved client-carrying machines, one of
which was 3 to 4 s behind throughout.

| Measurement | Result | Target |
|---|---|---|
| Other updates: median of the p99 per 100 ms, before and during the failover | 109 ms, 101 ms | Within 2 times |
| Their worst 100 ms, before and during | 209 ms, 113 ms | |
| From the freeze until the manager names the new primary | 274 ms | |
| Slowest update on the failed node during the failover | 0.59 s | 300 ms, **missed** |

In a profile of a smaller run, the new primary spent the rest on connections, with 199 peers in both directions and with the proxies. That commit opened them all at once.
[Reconnection](#reconnection) has today's figures for that many peers and clients, from one machine.

#### 1,000 nodes

One replica, five nodes per 4-core VM, and 40 client processes per client VM. `bench fs --zipf 0.4 --directories-per-node 8` at 250 updates/s per node, one run each.

| Nodes | Updates/s | Server CPU per update | Client and proxy | p50 | p99 |
|---|---|---|---|---|---|
| 200 on 40 VMs | 50,000 | 404 µs | 232 µs | 7 ms | 27 ms |
| 1,000 on 200 VMs | 250,000 | 500 µs | 239 µs | 19 ms | 291 ms |

CPU time per update rises by 16%, and by 24% on the servers; the target is 25%. At this low rate per node, most of it is wake-ups.

The highest rate measured is **1,330,000 durable updates/s**, against a goal of 3,000,000: `bench kv --depth 2048 --keys 4096 --zipf 0` from
96 processes on 24 VMs, to 1,000 nodes on 45 VMs of 8 cores, for 5 s at a median latency of 121 ms.

#### 2 TB

One replica, and nodes of 10 GB that `minitx load` filled with random bytes, one per 4-core VM. The load is
`bench kv --spread --region-size 9GiB` at 1,500 updates/s per node.

| Measurement | Nodes | Result | Target |
|---|---|---|---|
| Filling a node from `/dev/urandom`, all at once | 200 | Median 55 s. 13 nodes were stopped unfinished at 90 s, the emptiest at 3.7 GB. | |
| Resident memory of a full node | 200 and 20 | At most 1.009 times the data | 1.1 times plus 128 MiB |
| p99 at 300,000 updates/s, with a checkpoint per second and node | 200 | 41 ms | |
| p99 with that many checkpoints, and with none, in three alternating pairs | 20 | 15 and 11 ms, 30 and 15 ms, 27 and 28 ms | Under 20% more: **missed** in two |
| From the start of a killed node to its first commit, right after the fill | 20 | 0.24 to 0.57 s, median 0.34 s | 1 s |
| Loading a 10 GiB image (`storage_benchmark` of 0.1.0, 32-core VM, three runs) | 1 | 80 to 103% of a sequential read | 80% |

`checkpoint_log_bytes = "4MiB"` forced those checkpoints; with the default, none fell into a 10 s run.
The two checkpoint rows are from code that wrote about 12 times as much per checkpoint. Today's code was measured on one node of 10 GiB, where it meets the target in the
median: see [performance-storage.md](#checkpoints-restarts-and-memory).

### Per server core, against peers

One node on loopback, on an idle 32-core AMD EPYC VM: 64 client processes, two compares and two writes of 128
bytes, durable. Updates per server CPU-second, as medians of alternating rounds, with the range of the ratio.

```sh
benchmarks/compare_kv.py valkey echo --depths 16 1 --duration 2 --rounds 5
benchmarks/compare_kv.py zookeeper etcd --duration 4
```

| Peer | In flight | Peer | minitx | Ratio | Target |
|---|---|---|---|---|---|
| Valkey 9.1 function, `appendfsync always` | 16 | 91,000 | 447,000 | 4.5 (2.7-6.0) | 5, **missed** |
| | 1 | 25,000 | 38,000 | 1.6 (1.4-2.0) | 2, **missed** |
| Bare TCP echo | 1 | 41,000 | 38,000 | 0.92 (0.76-1.20) | Or 0.9 of this: met by the median ratio only |
| | 16 | 651,000 | 447,000 | 0.68 (0.51-0.84) | |
| ZooKeeper 3.8, three members against three replicas | 16 | 4,800 | 217,000 | 45 (43-48) | 20 |
| | 1 | 2,900 | 31,000 | 11 (10.7-11.4) | 20, **missed** |
| etcd 3.4, likewise | 16 | 600 | 217,000 | 360 (320-410) | 20 |
| | 1 | 680 | 31,000 | 49 (39-49) | 20 |

The last four rows are of 0.2.0. Three more rounds on the same VM gave 3.9 and 1.5 times Valkey, and 0.77 of the echo at 1 in flight, so that target is **not reliably met**.

The first command measures a log that has reached its full size. In the first seconds of a new cluster, which also prewrites its segments, three runs on another VM gave
3.4 to 4.8 times Valkey at 16 in flight, and 0.72 to 0.76 of the echo at 1.

With `--proxy` minitx reaches 150,000 at 1 in flight, 4.3 (4.0-4.9) times Valkey. But that moves the clients' wake-ups to the
[proxy](../docs/proxy.md), whose CPU time is not counted, and Valkey had no proxy.

ZooKeeper's JIT compiler may still have been warming up, which flatters its ratios. With one request in flight, the
three-replica floor probe reaches only 14 times ZooKeeper, and the echo 1.7 times Valkey.

### One machine

An idle 32-core AMD EPYC VM with one disk runs every server and client, on loopback.
`benchmarks/scale/measure_scale.py --clients 4000 ARGUMENTS` starts 200 nodes of one replica and runs `bench fs`. Every answer was right.
No primary changed.

| Arguments | Runs | Durable updates/s | p50 | p99 | Timeouts of 10 s |
|---|---|---|---|---|---|
| `--duration 60s --depth 16 --proxy` | 3 | 404,000 (356,000-438,000) | 124-141 ms | 0.45-0.70 s | 0 |
| `--duration 60s --depth 24 --proxy` | 1 | 385,000 | 180 ms | 1.3 s | 1 |
| `--duration 10s --rate 300000 --proxy` | 1 | 273,000 | 426 ms | 5.1 s | 0 |
| `--duration 10s --depth 32` | 1 | 251,000 | 352 ms | 2.1 s | 1 |
| `--duration 10s` | 1 | 124,000 | 30 ms | 96 ms | 0 |
| `--duration 10s --replicas 3 --depth 16 --proxy` | 1 | 155,000 | 295 ms | 1.9 s | 0 |

**The target of 300,000 updates/s is met with a [proxy](../docs/proxy.md) and 16 updates in flight per client**, at the latency of a saturated machine. An update then costs 30 to 35 µs
of CPU time in the client, 7 to 10 µs in the proxy and 25 to 32 µs in the servers. The VM's speed varies by about a quarter within an hour.

**It is missed with direct connections, and in an open loop.** The target allows 106 µs of CPU per update, and a client that wakes for a single update uses about 135 µs by itself.
For direct connections, a probe with one connection per client and node reached 219,000 synced
round trips per second, which is 161,000 updates.

Idle CPU time in four intervals of 5 s after a light load (`--clients 4 --rate 100 --duration 1s --directories-per-node 1 --idle-seconds 5`), one run each on 6 cores of a busy machine:

| Share of a core | 200 nodes | 200 nodes of three replicas | 1,000 nodes | Target |
|---|---|---|---|---|
| Mean per replica, after 10 s | 0.02% | 0.22% | 0.02% | 0.5% |
| Busiest replica, after 10 s | 0.03% | 0.39% | 0.04% | 0.5% |
| Busiest replica, first 5 s | 0.46% | 0.67% | 4.3% | |
| Manager | 2.1% | 4.3% | 7.2% | One core |

In the first seconds, node 0 is still [connecting to every other node](../docs/replication.md#failover), which takes 7 s for 999 peers. An idle primary with followers
sends 40 heartbeats a second; while the machine ran tests as well, the busiest used up to 0.50%.

Throughput against the number of nodes that share the 32 cores (`--nodes N --clients 320 --depth 4
--duration 2s`, medians of three runs that vary by up to 35%):

![Throughput against nodes](plots/throughput-against-nodes.svg)

### Reconnection

The longest wait of an update when a primary fails, on a 32-core AMD EPYC VM with TLS. The target is 300 ms. After a
freeze (`STOP`), which stands for a power loss, about 200 ms of it is the detection.

`benchmarks/replication/measure_reconnection SIGNAL 4000 12000 ROUTE`: 4,000 clients send 12,000 updates/s to one node. Three runs each of c9c1c8d.

| Route | `KILL` | `STOP` |
|---|---|---|
| `proxy` | 183, 185, 191 ms | 244, 248, 254 ms |
| `direct` | 271, 284, **343** ms | 245, 283, **312** ms |

**That many direct clients miss the target in some runs**, and by up to 150 ms beside other work: their TLS handshakes keep one of the successor's two cores busy. Use a [proxy](../docs/proxy.md) for them.

`TMPDIR=/dev/shm benchmarks/replication/measure_peer_failover.py` on 16 cores of the idle VM: the frozen primary shares updates with all 199 other nodes, which have
one replica each, and has 200 direct clients.

| Options | Updates/s | New primary serves | Longest wait |
|---|---|---|---|
| None | 1,000 | 192-197 ms | 225, 236, 237 ms |
| `--round-trip-ms 2 --rate 300` | 300 | 205-215 ms | 229, 255, 259 ms |

The [run on 200 machines](#200-machines) opened all peer connections at once, which takes 320 to 369 ms in the first row.

A new cluster has no connections between its nodes, and opens them while it serves. `TMPDIR=/dev/shm benchmarks/replication/measure_cold_start 200 16 300 --duration 6s --timeout 4s`
offers it 300 updates/s of 16 nodes each. On 5 cores of a busy machine, three runs had no error, a median of 19 to 25 ms and a p99 of 78 to 137 ms. Without
those handshakes the median is 3 ms.

### Rollback depth

200 nodes with early acknowledgments, each sharing updates with about 50 others per 10 ms. All replicas of one node lose power.
The targets: under 1% of the last 200 ms of updates undone, none older than 200 ms, and 95% of the updates that neither
touch nor depend on the node within the normal p99 while it is down. [benchmarks.md](../docs/benchmarks.md#rollback) defines the figures.

**In simulated time** (`build/benchmarks/simulated_rollback`, the production code): 200,000 three-node updates/s, 51 to 52 peers,
and three seeds per row. Every target is met.

| Replicas | Sync | Undone, of about 40,000 | Nodes involved | Oldest undone | Independent updates within the p99 |
|---|---|---|---|---|---|
| 1 | 250 µs | 0-1 | 0-3 | 0.2 ms | 97.8-98.1% |
| 3 | 250 µs | 0-1 | 0-3 | 0.03 ms | 97.6-98.5% |
| 1 | 10 ms | 110-237 (0.3-0.6%) | 143-190 | 19 ms | 95.4-98.2% |
| 3 | 10 ms | 127-187 (0.3-0.5%) | 155-179 | 14 ms | 95.9-97.2% |

Tracking dependencies per node instead undoes about 60,000 updates in `experiments/rollback_granularity.py`.

**On real processes**, on one 32-core VM with 200 clients, the same number of peers takes wide updates at a low rate. Three
runs per row; every counter check passed. "Fast" is tmpfs. The first and third rows use 100,000 ranges, and the others 500,000.

```sh
TMPDIR=/dev/shm benchmarks/scenarios/measure_rollback 200 REPLICAS SYNC_US --nodes-per-update K --rate R \
    --ranges N --clients 200 --warm-up 2s --duration 4s --timeout 4s
```

| Replicas | Sync | K, R | Peers | Normal p50, ms | Undone | Nodes | Oldest undone | Independent updates within the p99 |
|---|---|---|---|---|---|---|---|---|
| 1 | Fast | 16, 4,800 | 49-53 | 7-1,150 | 0-11 (0-**1.1%**) | 0-123 | 35 ms | 98.2-100% |
| 3 | Fast | 64, 300 | 48-65 | 18-190 | 0 | 0 | | **84.4**-100% |
| 1 | 10 ms | 16, 4,800 | 40-47 | 290-750 | 1-12 (0.1-**1.6%**) | 16-129 | 65 ms | **78.2**-95.2% |
| 1 | 10 ms | 24, 2,200 | 54-61 | 40-270 | 3-11 (0.6-**2.4%**) | 58-145 | 48 ms | 97.5-99.8% |
| 3 | 10 ms | 48, 540 | 44-58 | 180-540 | 0 | 0 | | 95.9-99.5% |
| 3 | 10 ms | 64, 300 | 34-53 | 47-170 | 0-1 (0-**1.6%**) | 0-64 | 0 ms | 96.3-98.5% |

**The machine was saturated in nearly all of these runs**, and 26 updates in four runs timed out. They show that the 200 ms limit holds, but
they are weak evidence for the other two targets: the normal p99 is 0.04 to 3 s, and a late result is often durable
before it is acknowledged. Bold figures miss a target. With wide updates, 8 to 32% of all updates name the lost node, against 1.5% above.

## Failure and contention scenarios

Each run uses one 8-core AMD EPYC VM with 32 GiB, **with the clients and all servers on it**, one virtual
disk, default settings and durable acknowledgments. A cell is the median and the range of 2 to 6 runs of 3 to
8 s, unless its section says otherwise. [performance.md](#performance) has the figures for many machines,
and [benchmarks.md](../docs/benchmarks.md) explains the commands.

The repeats are spread over several VMs, whose speeds differ by up to two times, so compare ratios rather than
columns. The backoff baseline leaves out the runs in which the hypervisor took more than
5% of the CPU time. Every run, those included, verified its answers.

### Failover

```sh
sudo PYTHONPATH=python:tests python3 benchmarks/replication/measure_failover.py
```

Four nodes of three replicas in network namespaces with TLS, under `bench fs` from 8 clients at 5,000
updates/s, with `checkpoint_log_bytes = "128MiB"`. The stall trials use a FUSE disk. The gap is the longest
time between two commits on the affected node. Its p99 covers the 2 s after the fault, or the 10 s of a stall.
"Normal" is the other nodes' p99 in the 3 s before. No trial undid an update or failed an operation.

| Fault | Trials | Gap, ms | Affected p99, ms | Unaffected p99 / normal | Target | Result |
|---|---|---|---|---|---|---|
| Primary killed | 6 | 165 (160-175) | 147 (142-156) | 0.9 (0.6-1.0) | 300 ms; unaffected within 2 times | Met |
| Primary paused | 6 | 219 (207-228) | 201 (191-210) | 0.8 (0.7-1.1) | 300 ms; unaffected within 2 times | Met |
| Primary cut off, one or both ways | 18 | 220 (208-229) | 199 (184-214) | 0.8 (0.5-1.3) | 300 ms; unaffected within 2 times | Met |
| Primary stopped gracefully | 6 | 14 (10-27) | 5.0 (2.4-10.4) | 0.9 (0.7-2.2) | 300 ms; unaffected within 2 times | Met in 5 of 6 runs |
| Primary's disk stalled | 6 | 28 (20-36) | 11.3 (5.0-14.0), or 1.1 (1.0-1.7) times normal | 1.0 (0.9-1.4) | Affected p99 within 2 times | Met |
| Follower's disk stalled | 6 | 14 (7-20) | 8.5 (5.4-13.3), or 1.1 (1.0-1.6) times normal | 1.0 (0.9-1.5) | Affected p99 within 2 times | Met |

The gap is longer when thousands of clients must reconnect: see [performance.md](#performance).

### Dead coordinators

```sh
minitx bench hot --scenario killed-coordinator      # or stopped-coordinator; 4 nodes
sudo benchmarks/scenarios/measure_network_cut 3     # 3 replicas, with TLS
```

The p99 of a conflicting minitransaction in milliseconds, from the fault and including its own durable commit. A run has
some hundreds of trials. The first two columns are three runs on an idle 32-core VM. The next two are one run on each of ten 8-core
VMs, none left out; up to 18% of their CPU time went to the hypervisor. Every surviving coordinator reported the true outcome.

| Fault | Target | 32 cores, 1 replica | 3 replicas | 8 cores, 1 replica | 3 replicas | 8-core runs within the target |
|---|---|---|---|---|---|---|
| SIGKILL | 5 | 2.2 (2.2-2.7) | 3.6 (3.2-3.8) | 5.5 (2.2-23.8) | 4.6 (3.0-12.7) | 11 of 20 |
| SIGSTOP | 10 | 2.9 (2.6-3.0) | 4.5 (3.8-4.5) | 6.0 (2.8-31.2) | 6.7 (4.0-21.5) | 16 of 20 |
| Network cut | 10 | 3.3 (3.0-3.6) | 5.3 (5.1-12.2) | 8.4 (3.2-34.3) | 6.8 (4.4-20.7) | 16 of 20 |
| None | | 2.2 (1.3-2.6) | 2.8 (2.8-2.9) | 4.0 (1.4-14.6) | 3.0 (2.0-8.7) | |

On the 32 cores every run met its target, except one network cut with three replicas.

#### Losing 10% of the clients

```sh
minitx bench fs --clients 200 --rate 10000 --kill-fraction 0.1 --duration 4s
```

The other clients' p99 per 100 ms, over its median before the kill. The target is 2. When the killed processes share the
cores, their teardown in the kernel delays everyone.

| The killed clients run on | Interval | 1 replica | 3 replicas | Result |
|---|---|---|---|---|
| Another VM (12 runs each) | Median of the next second | 1.4 (0.8-2.5) | 1.1 (0.5-2.3) | Met in 21 of 24 runs |
| | Worst 100 ms at the kill | 1.6 (0.9-2.3) | 1.4 (0.7-2.5) | Met in 17 of 24 runs |
| The same VM (6 runs each) | Median of the next second | 0.9 (0.7-1.3) | 0.8 (0.5-1.1) | Met |
| | Worst 100 ms at the kill | 4.4 (2.6-6.3) | 3.2 (2.2-5.0) | **Missed** |
| | Worst 100 ms before it | 2.5 (1.5-5.3) | 1.8 (1.3-2.4) | |

### One word, plain compare and write

```sh
minitx bench hot --scenario compare --nodes-per-update 3 --clients 200 --depth 20 [--retry backoff]
```

Commits per second. Sessions retry at once, except in the backoff baseline. The four session counts use 8, 64, 64
and 200 processes. Each immediate-retry row has four interleaved runs per count on each of three or four VMs, none left out.
"Worst / best" compares the counts' medians on one VM. Its target of 80% is **missed on about half of the 20 VMs**. The rate does not
fall with the number of sessions: the slowest shape is usually 64 processes with one session each, whose caches are cold.

| Participants | Replicas | 8 sessions | 64 | 512 | 4,000 | Worst / best, % |
|---|---|---|---|---|---|---|
| One node | 1 | 5,140 (2,910-8,950) | 4,440 (2,580-7,660) | 5,440 (2,670-9,600) | 5,560 (1,950-9,290) | 76 (70-88) |
| One node | 3 | 3,370 (760-5,850) | 3,260 (715-5,980) | 3,600 (700-6,110) | 3,760 (708-5,820) | 78 (73-86) |
| Three nodes | 1 | 2,580 (1,980-3,580) | 2,330 (1,890-3,170) | 2,740 (2,190-3,510) | 2,980 (2,200-3,710) | 84 (70-93) |
| Three nodes | 3 | 1,520 (1,340-2,000) | 1,500 (1,320-1,760) | 1,900 (1,230-2,160) | 1,580 (1,280-2,090) | 80 (77-91) |
| Three nodes, `--conflict-everywhere` | 1 | 2,480 (1,860-3,800) | 2,350 (1,450-3,210) | 2,600 (2,050-3,820) | 2,570 (1,860-4,020) | 82 (78-84) |
| Three nodes, `--conflict-everywhere` | 3 | 1,120 (572-1,550) | 1,160 (544-1,610) | 1,210 (714-1,790) | 1,240 (521-1,540) | 80 (70-82) |
| One node, backoff | 1 | 2,440 (1,870-3,000) | 2,370 (1,970-2,750) | 2,890 (2,230-3,210) | 1,570 (1,160-2,050) | 53 (52-64) |
| One node, backoff | 3 | 1,830 (1,240-2,150) | 1,910 (1,270-2,160) | 1,690 (1,500-2,000) | 910 (833-985) | 43 (42-46) |
| Three nodes, `--conflict-everywhere`, backoff | 1 | 1,910 (1,260-2,540) | 2,020 (1,400-2,700) | 1,550 (1,000-2,030) | 284 (172-585) | 12 (10-29) |
| Three nodes, `--conflict-everywhere`, backoff | 3 | 1,150 (999-1,290) | 1,160 (1,130-1,300) | 967 (772-1,060) | 187 (179-345) | 15 (14-29) |

Immediate retry took under 2.1 attempts per commit in all 320 runs (target: 3), and no update failed or timed out. With backoff,
some session committed nothing in 69 of 71 runs.

A session waits for one pass through the queue, which is the session count divided by the rate. At 4,000 sessions that
exceeded the measured 3 s for some session in 16 of 80 runs. Under about 500 commits/s it exceeds the 10 s timeout.

### One bitmap

```sh
minitx bench hot --scenario allocate OPTIONS        # 4 nodes
```

Three-node commits per second. The target is 50,000 for 1,000 clients with one replica. Every run took 1.00 attempts per commit,
and no bit was given twice. The 32-core runs last 2 s, and their proxy has 8 threads.

| Machine | Options | 1 replica | 3 replicas | Result |
|---|---|---|---|---|
| 32 cores, [proxy](../docs/proxy.md) | `--clients 1000` | 66,900 (61,800-73,200) | 55,800 (54,700-55,900) | Met |
| | `--clients 1000 --fill 0.98` | 74,500 (69,500-78,900) | 64,500 (56,000-67,300) | Met |
| | `--clients 1000 --fill 0.98 --free` | 67,900 (67,400-77,600) | 58,500 (56,500-65,100) | Met |
| 32 cores, direct | `--clients 1000` | 31,500 (30,800-33,200) | 28,800 (27,200-30,000) | **Missed** |
| 8 cores, direct | `--clients 1000` | 28,600 (25,900-37,500) | 22,200 (22,000-22,300) | **Missed** |
| | `--clients 1000 --fill 0.98` | 29,000 (26,700-33,000) | 23,000 (22,300-23,000) | **Missed** |
| | `--clients 1000 --free` | 28,300 (24,600-30,400) | 22,500 (22,500-24,300) | **Missed** |
| | `--clients 1000 --fill 0.98 --free` | 31,000 (30,300-34,900) | 22,600 (22,400-23,700) | **Missed** |
| | `--clients 64 --depth 16` | 90,200 (75,200-93,500) | 66,800 (59,300-66,900) | Met, with 1,024 sessions in 64 processes |

Without the proxy, the hot node's thread spends most of its time waking 1,000 processes: the floor probe reaches
30,000 to 40,000 synced round trips per second in that shape on 8 cores.

### Large minitransactions and deadlocks

```sh
minitx bench hot --scenario all-nodes --clients 64  # or long-range, deadlock; 4 nodes
```

The targets are that a large minitransaction finishes among small conflicting ones, and that a deadlock costs
round trips, not a timeout. Both are met.

| Latency, ms | 1 replica | 3 replicas |
|---|---|---|
| Over all four nodes: median | 4.5 (3.1-5.4) | 8.8 (8.6-10.2) |
| Its maximum | 21.6 (15.2-25.5) | 20.2 (17.4-25.7) |
| The small ones beside it: median | 4.8 (3.1-5.5) | 6.9 (6.7-9.1) |
| Over 2 MiB on two nodes: median | 37.9 (29.7-46.1) | 46.1 (44.0-48.1) |
| Its maximum | 112.4 (94.1-131.1) | 130.6 (113.1-132.1) |
| The small ones beside it: median | 26.1 (23.6-30.2) | 44.5 (44.0-47.1) |
| `deadlock`, 2 clients: median | 0.6 (0.5-0.7) | 0.9 (0.8-2.1) |
| Its maximum | 5.0 (1.4-10.6) | 9.2 (7.8-11.1) |
| `deadlock`, 64 clients: median | 11.1 (7.6-13.6) | 21.5 (17.7-34.3) |
| Its maximum | 23.8 (11.2-44.5) | 37.2 (35.4-111.1) |

### One directory

```sh
minitx bench fs --clients 2000 --scenario shared-directory [--creates-only]     # or separate-directories; one 2 GiB node
```

| Load | Replicas | Shared, updates/s | Separate, updates/s | Ratio on one VM (target 0.5) | Result |
|---|---|---|---|---|---|
| Create and unlink | 1 | 24,400 (21,600-38,200) | 26,500 (24,500-38,200) | 0.92 (0.89-1.00) | Met |
| Create and unlink | 3 | 27,000 (21,900-32,200) | 30,700 (30,000-41,300) | 0.73 (0.65-1.05) | Met |
| Create only | 1 | 24,600 (22,200-33,000) | 24,700 (23,000-35,000) | 0.96 (0.94-0.99) | Met |
| Create only | 3 | 32,300 (23,500-32,700) | 33,600 (33,100-34,000) | 0.96 (0.71-0.96) | Met |

### Interfaces

```sh
minitx up --dir cluster --nodes 200 --replicas 1 --node-size 17MiB
PYTHONPATH=python python3 benchmarks/interfaces/time_interfaces.py cluster
```

Microseconds of one blocking call, in three runs on an otherwise idle **32-core** AMD EPYC VM with one disk. The first three
timing columns are durable writes; the next two are C++.

| Replicas | Item | Nodes | C++ | C | Python | Early write | Read | Python read |
|---|---|---|---|---|---|---|---|---|
| 1 | 8 B | 1 | 321 (313-346) | 330 (316-331) | 377 (366-387) | 162 (156-183) | 128 (122-142) | 176 (175-181) |
| 1 | 4 KiB | 1 | 344 (313-361) | 345 (303-366) | 369 (321-410) | 151 (103-171) | 128 (64-136) | 176 (156-193) |
| 1 | 64 KiB | 1 | 464 (373-478) | 488 (382-490) | 539 (423-560) | 260 (227-278) | 161 (149-173) | 224 (186-232) |
| 1 | 1 MiB | 1 | 2,660 (2,310-2,730) | 2,660 (2,280-2,750) | 2,440 (2,090-2,580) | 1,200 (1,040-1,240) | 791 (665-805) | 1,600 (1,360-1,640) |
| 1 | 16 MiB | 1 | 36,300 (32,500-40,300) | 36,300 (32,300-38,400) | 26,500 (23,100-31,000) | 17,100 (16,700-18,800) | 18,300 (17,100-21,700) | 24,400 (20,600-27,100) |
| 1 | 128 B | 2 | 450 (433-494) | 459 (444-480) | 508 (477-543) | 189 (187-196) | 149 (146-159) | 225 (215-240) |
| 1 | 128 B | 3 | 511 (509-557) | 517 (513-566) | 584 (574-626) | 246 (241-265) | 207 (194-217) | 269 (261-284) |
| 1 | 128 B | 16 | 1,530 (1,530-1,530) | 1,500 (1,480-1,530) | 1,560 (1,560-1,780) | 874 (853-884) | 683 (680-702) | 779 (737-837) |
| 1 | 128 B | 200 | 14,200 (13,100-17,100) | 16,800 (14,000-17,700) | 17,000 (14,300-17,400) | 13,700 (12,400-17,100) | 9,520 (9,470-12,600) | 10,200 (10,000-12,500) |
| 3 | 8 B | 1 | 558 (494-587) | 566 (499-589) | 605 (542-646) | 323 (295-342) | 134 (122-139) | 143 (136-158) |
| 3 | 4 KiB | 1 | 576 (547-616) | 583 (568-613) | 629 (608-662) | 336 (317-365) | 138 (131-148) | 156 (150-173) |
| 3 | 64 KiB | 1 | 823 (739-837) | 773 (769-837) | 892 (877-965) | 545 (497-552) | 193 (173-200) | 248 (239-269) |
| 3 | 1 MiB | 1 | 4,490 (4,310-5,660) | 4,600 (4,550-5,670) | 4,520 (4,240-5,220) | 2,880 (2,730-3,390) | 978 (957-1,180) | 1,920 (1,840-2,160) |
| 3 | 16 MiB | 1 | 63,500 (63,000-63,900) | 63,500 (59,100-64,000) | 47,000 (46,600-50,300) | 36,700 (35,100-39,600) | 14,500 (13,600-14,800) | 24,400 (22,200-25,300) |
| 3 | 128 B | 2 | 797 (775-854) | 800 (775-881) | 888 (848-937) | 433 (421-455) | 186 (185-196) | 269 (252-277) |
| 3 | 128 B | 3 | 953 (915-1,170) | 937 (831-1,170) | 1,030 (915-1,230) | 523 (484-612) | 248 (230-282) | 325 (293-364) |
| 3 | 128 B | 16 | 3,530 (3,420-3,650) | 3,680 (3,570-3,780) | 3,630 (3,570-3,690) | 1,340 (1,330-1,340) | 786 (767-806) | 892 (870-913) |

With three replicas the runs ended at a time limit, so 16 nodes has two runs, and 200 nodes is **not measured**. An update of
more than 64 nodes is always durable.

| Floor in the same runs, milliseconds | 1 MiB | 16 MiB |
|---|---|---|
| A copy | 0.0478 (0.0401-0.0496) | 1.13 (1.1-1.22) |
| A copy into new pages | 0.598 (0.593-0.73) | 12.2 (11.1-13.9) |
| A transfer on loopback | 0.456 (0.424-0.513) | 5.59 (5.24-6.3) |
| A synced overwrite | 0.565 (0.503-0.587) | 8.31 (7.31-9.18) |

| Ratio to the floor, one replica, C++ | Floor | 1 MiB | 16 MiB |
|---|---|---|---|
| Durable write | A transfer, two copies and a synced overwrite | 2.4 | 2.2 |
| Early write | A transfer and two copies | 2.2 | 2.2 |
| Read | A transfer | 1.7 | 3.3 |

The times include building the minitransaction and checking the result, and so the page faults of the benchmark's own
buffers: see [large items](../docs/api.md#large-items).

### Commands

```sh
python3 benchmarks/interfaces/time_commands.py --replicas 1      # also prints the floors above
```

Wall-clock time on one node with one replica, process start included, with random data. Three runs on the same 32-core VM.

| Command | 200 MiB, seconds | 2,000 MiB, seconds | Floor | Ratio at 2,000 MiB |
|---|---|---|---|---|
| `dd` write, direct and synced | 0.146 (0.11-0.158) | 1.25 (1.13-1.28) | | |
| `dd` read, direct | 0.0884 (0.0859-0.0985) | 0.865 (0.863-0.947) | | |
| `minitx load` | 0.389 (0.318-0.567) | 3.33 (3.17-4.59) | Two writes: the log and the checkpoint | 1.3 |
| `minitx backup`, with its verification | 0.724 (0.673-0.921) | 4.28 (4.02-6.31) | A write and two reads | 1.4 |

The target for `load` is the disk's speed, and is **missed**: it writes about 600 MiB/s, 0.38 of the rate of `dd`.

| Command | Time |
|---|---|
| `minitx read`, 5 bytes; nearly all is process start | 11.1 (10.5-11.6) ms |
| `minitx write`, 5 bytes | 11.7 (11.1-11.8) ms |
| `minitx fs check`, about 30,000 files | 0.137 (0.135-0.145) s |
| `minitx fs check`, about 300,000 files | 1.12 (0.838-1.28) s |

Three replicas on one disk, in three runs on **three cores and the disk of a shared machine**:

| Command | 200 MiB, seconds | 2,000 MiB, seconds |
|---|---|---|
| `dd` write | 0.32 (0.23-0.35) | 3.2 (2.6-3.2) |
| `dd` read | 0.17 (0.14-0.18) | 1.9 (1.6-2.1) |
| `minitx load`, which writes each byte six times | 1.4 (1.1-1.7) | 14 (14-16) |
| `minitx backup` | 1.3 (1.2-1.5) | 8.9 (7.9-9.3) |
| An empty replica: `minitx up` until the cluster is healthy | 1.3 (1.2-1.4) | 9.3 (8.9-10) |

Catch-up runs at about 215 MiB/s, near its default limit (`catch_up_bytes_per_second`, 256 MiB/s).

#### The mount

One process, with the default options: no caching in the kernel, so a `stat` validates the directory, the name and the
file at the node. The first column has three runs on the 32-core VM. The second has six on the three shared cores, as a
range; the 2,000 MiB rows have three.

| Operation | 1 replica | 3 replicas |
|---|---|---|
| `stat` | 525 (493-548) us | 477-2,070 us |
| Create, write 4 KiB, close | 1,430 (1,210-1,440) us | 1,540-5,830 us |
| Open, read 4 KiB, close | 1,460 (1,250-1,550) us | 1,340-5,890 us |
| `unlink` | 732 (650-735) us | 656-3,290 us |
| Write 200 MiB in calls of 1 MiB, and `fsync` | 0.771 (0.734-0.799) s | 1.0-2.0 s |
| Read 200 MiB | 0.547 (0.512-0.549) s | 0.33-0.73 s |
| Write 2,000 MiB, and `fsync` | Not measured | 10-12 s |
| Read 2,000 MiB | Not measured | 3.4-3.9 s |

## Checkpoints, restarts and memory

These figures are for one full node whose checkpoint has aged until its chunks need compaction. `bench kv --spread`
updates 131,072 keys spaced evenly over the node, open loop and durable, and checks every answer.

```sh
export PYTHONPATH=python
python3 benchmarks/measure_large_node.py checkpoints DIRECTORY --seconds 4 --rounds 7
python3 benchmarks/measure_large_node.py checkpoints DIRECTORY --seconds 3 --rounds 8 --rate 1500 --checkpoint-log-bytes 4MiB
python3 benchmarks/measure_large_node.py load DIRECTORY --size-gib 2 --rounds 5
python3 benchmarks/measure_large_node.py restarts DIRECTORY
python3 benchmarks/measure_large_node.py followers DIRECTORY --size-gib 4 --rate 8000 --seconds 20
python3 benchmarks/measure_large_node.py catch-up OTHER_DIRECTORY --size-gib 2
```

The machine is a 32-core AMD EPYC VM with ext4, without a journal, on one virtio disk.

### Checkpoints

One replica on the idle machine, with uniform updates. Runs alternate with a second node of 10 GiB that writes only its log, into
prewritten segments. That node starts a checkpoint after an eighth of its size in log, so a valid run shows `checkpoint_mib` 0 for it.
The table gives the median and the range of the runs.

| Load | Pairs | p99 with checkpoints, ms | Without, ms | Increase (target: under 20%) | Checkpoint writes |
|---|---|---|---|---|---|
| 10 GiB, 20,000 updates/s | 7 | 0.93 (0.86-1.02) | 0.95 (0.86-1.81) | -3% | 4 MiB/s |
| 10 GiB, 1,500 updates/s, and a checkpoint every 0.6 s | 8 | 0.93 (0.80-1.10) | 0.85 (0.74-0.92) | 9%; three pairs had 24 to 33% | 17 MiB/s |
| 1 GiB, 20,000 updates/s on a quarter of its bytes (`--keys 262144`), on a noisier VM | 6 | 1.16 (0.98-3.58) | 1.09 (0.90-3.10) | 7% | 14 MiB/s |

The p50 does not change. The p99.9 varies from 1 to 13 ms between runs, with and without checkpoints. Updates that are spread over more than an
eighth of a chunk make checkpoints rewrite it from time to time; the last row may not include such a period.

The event loop's longest work for a checkpoint is about 2 ms of CPU time, once at its end.

### Restart

A node of 10 GiB is killed with 130 to 185 MiB of log to replay. Five runs, timed from the start of `minitx up`. All file I/O
is direct, so the page cache holds none of the data.

| Until | Time | Target |
|---|---|---|
| A connected client commits on the node's last bytes | 0.33 to 0.52 s | 1 s |
| The whole image is in memory | 6.5 to 8.2 s | |

The first time grows with the log, which `checkpoint_log_bytes` bounds at about 1.6 times its value while checkpoints keep
up, and at 4 times when they do not. After a cut of that setting to under a quarter of the log, updates wait for one checkpoint:
0.06 to 0.19 s for 56 to 100 MiB of log on a node of 1 GiB.

### Followers on disk

One node of 4 GiB with three replicas, 8,000 updates/s at Zipf 0.8 for 20 s, and then a kill of the primary under that load.
Three alternating runs, with all processes on three cores and other jobs on the same disk.

| `in_memory_replica_count` | 3 | 2 (default) | 1 |
|---|---|---|---|
| Resident memory of the three replicas | 12.1 GiB | 8.1 to 8.2 GiB | 4.2 to 4.3 GiB |
| Of the third replica | 4,130 MiB | 69 to 142 MiB | 55 to 141 MiB |
| Its CPU time, relative to the primary's | 0.51 to 0.52 | 0.62 to 0.66 | 0.60 to 0.65 |
| Its disk reads | 0.5 MiB/s | 12 to 18 MiB/s | 13 to 17 MiB/s |
| Update p99 (dominated by the other jobs) | 5.3, 7.9, 46 ms | 3.4, 4.4, 19 ms | 7.0, 7.0, 79 ms |
| Slowest update of the failover | 157 to 180 ms | 161 to 166 ms | 2.3 to 2.8 s |
| p99 in the first second after the kill | 0.9 to 12 ms | 2.5 to 9.2 ms | 2.0 to 2.6 s |
| In the third second | 3.7 to 18 ms | 2.3 to 21 ms | 0.9 to 1.4 s |
| In the fifth second | 4.3 to 16 ms | 1.5 to 16 ms | 1.9 to 5.9 ms |

The p99 of a second is the median of its ten intervals' p99, so it leaves out the gap itself. With one copy in memory, the
slow period lasts as long as the load of the image, which grows with the node.

### Load and catch-up

A node of 2 GiB, with all processes and files on one machine. It was idle except in the first row. A load writes each byte to the log and to the
checkpoint, so it cannot reach the rate of `dd`, its target.

| Operation | MiB/s | Floor on the same disk | Limit |
|---|---|---|---|
| `minitx load` into one replica, on four cores and a shared disk, five runs | 420-548: 0.37-0.58 of `dd` (target **missed**), and 0.67-1.06 of the floor | 448-648: two `dd` at once | The disk, then the host's faults on new pages |
| The same on an idle machine, version 0.2.0, four runs | 571-695: 0.29-0.41 of `dd` | 940-1,180 | CPU time: the client and the event loop each handle at most about 1,200 MiB/s |
| An empty replica copies an aged checkpoint of 2.4 GiB without a rate limit, three runs | 610-715 | 1,280: `dd` copies the file | By default, `catch_up_bytes_per_second`: 256 MiB/s |

### The engine alone

`build/benchmarks/storage_benchmark --dir DIRECTORY --image-mib 10240 --seconds 60` runs the storage engine without a node,
with uniformly random 128-byte writes. These figures are from version 0.1.0, which has the same files, while other jobs
saturated the cores.

| Measurement | Result |
|---|---|
| Append and checksum of a 300-byte record | 78-108 ns |
| Resident memory of the image | 1.014 times its size |
| Checkpoint bytes per written byte (`--image-mib 1024 --rate 200000 --seconds 100`) | 4.3 |
| Size of the extent file after that run | 1.5 times the image |

## Promise check: campaigns and overload

[simulator.md](../docs/simulator.md) and [promise-check.md](../docs/promise-check.md) describe the two checkers.
None of these runs of `scripts/check-promises` violated P1 to P6. All but the last shared one 32-core VM with other work.

| Command | Commit | Replicas | Faults | Operations | Rollbacks | Oldest undone result |
|---|---|---|---|---|---|---|
| `run --faults 1100 --jobs 6 --rate 1000 --seed 21000` | 04e0498 | 1 | 554 | 326,008 | 511 | 29 ms |
| | | 3 | 557 | 412,995 | 253 | 34 ms |
| `run --faults 100 --jobs 2 --rate 1000 --seed 21400 --etcd` | 04e0498 | 1 | 50 | 21,671 | 43 | 22 ms |
| | | 3 | 50 | 27,919 | 18 | 34 ms |
| [Rolling upgrade](#promise-check-scenarios-images-and-soaks) from 0.2.0 | 04e0498 | 1 | 62 | 43,227 | 33 | 0 ms |
| | | 3 | 62 | 54,942 | 14 | 0 ms |
| Rolling upgrade from 0.1.0 | c9c1c8d | 1 | 62 | 61,292 | 60 | 68 ms |
| | | 3 | 62 | 84,285 | 35 | 1 ms |
| `record` and `check` on [12 VMs](#promise-check-scenarios-images-and-soaks) | e749033 | 1 | 68 | 245,413 | 7 | 1 ms, with clocks assumed within 50 ms |
| | | 3 | 68 | 249,688 | 0 | |

`overload --workload W --replicas R` offers 4 times the peak rate to servers on one core. The target is 0.8 of the peak.
These are all runs of c9c1c8d, up to four at a time on five cores each of that VM. Every answer was right, no primary
changed, and no server exceeded 92 MiB resident. **4 of the 21 runs missed the target.**

| Workload | Replicas | Runs | Peak, updates/s | Goodput as a share of the peak: median, range | Misses |
|---|---|---|---|---|---|
| `kv`: uniform keys | 1 | 6 | 450,000 to 517,000 | 1.03, 0.81 to 1.08 | 0 |
| | 3 | 6 | 285,000 to 346,000 | 1.02, 0.90 to 1.10 | 0 |
| `fs`: skewed, with conflicts | 1 | 5 | 66,000 to 117,000 | 0.74, 0.56 to 0.90 | 3 |
| | 3 | 4 | 28,000 to 36,000 | 1.06, 0.68 to 1.14 | 1 |

The two rates of a ratio are measured 10 to 30 s apart, and the peak is the better of two runs. Six consecutive runs of one `fs` load
on this VM made 55,000 to 91,000 updates/s, so a single ratio says little. On another VM, three more checks of `fs` with one replica all missed (0.63 to 0.77),
while the medians of [nine runs per load](overload.md#is-the-open-loop-slower) gave 0.92.

## Promise check: scenarios, images and soaks

[guarantees.md](#promise-check-campaigns-and-overload) has the figures of the campaigns and of overload.
The 1,111 faults of the larger campaign, on commit 04e0498, included 67 of a proxy, 38 slow loads, 26 descriptor shortages, 11 damaged successors and 10 confirmed
promotions from disk. When an episode began, 74% of the clients were behind a proxy.

| Command, on a shared 32-core VM | Commit | Replicas | Random faults | Operations | Rollbacks | Oldest undone result |
|---|---|---|---|---|---|---|
| `scenarios --jobs 3 --seed 20300` | 04e0498 | 1 | 63 | 54,741 | 36 | 1 ms |
| | | 3 | 61 | 61,211 | 18 | 0 ms |
| `scenarios --jobs 3 --seed 21500 --only damage_idle_replicas --replicas 3 3 ...` (24 clusters) | 04e0498 | 3 | 0 | 66,638 | 0 | |
| `scenarios --jobs 2 --seed 21100 --rate 1000 --release DIRECTORY`, from 0.2.0 | 04e0498 | 1 | 62 | 43,227 | 33 | 0 ms |
| | | 3 | 62 | 54,942 | 14 | 0 ms |
| The same with `--seed 18150`, from 0.1.0 | c9c1c8d | 1 | 62 | 61,292 | 60 | 68 ms |
| | | 3 | 62 | 84,285 | 35 | 1 ms |
| `soak --replicas 1` (438 client processes) | c9c1c8d | 1 | 0 | 600,645 | 0 | |
| `soak` (437 client processes) | c9c1c8d | 3 | 0 | 566,612 | 0 | |

The rollbacks all come from the random faults; `upgrade_cluster` had none. Behind stalled clients the proxy peaked at 18 MiB.

| `images --release DIRECTORY`, on c9c1c8d | From | Checkpoints | Power losses of a server | Compared images | Wrong bytes |
|---|---|---|---|---|---|
| `--replicas 1 --seed 18201` | 0.2.0 | 5,596 | 187 | 240 | 0 |
| `--replicas 3 --seed 18200` | 0.2.0 | 15,630 | 617 | 240 | 0 |
| `--replicas 1 --seed 18211` | 0.1.0 | 5,238 | 196 | 240 | 0 |
| `--replicas 3 --seed 18210` | 0.1.0 | 14,196 | 581 | 240 | 0 |

No run in these tables had a violation. The soaks ran for 30 minutes on four shared cores, and compare the medians of the second and the last quarter
of each phase. No sample of resident memory exceeded 63 MiB.

| Figure, over both soaks | Range of the medians | Largest growth, all nodes up | Largest growth, one node down |
|---|---|---|---|
| Resident memory of a replica | 24-52 MiB | 5.9 MiB, where 17.1 were allowed | 3.1 MiB |
| Resident memory of a proxy | 16.1-16.6 MiB | Under 0.1 MiB | Under 0.1 MiB |
| Disk use of a replica | 9-20 MiB | 6.1 MiB | 0.7 MiB |
| Descriptors of a replica | 40-49 | 1 | 0 |
| Descriptors of a proxy | 19-28 | 2 | 0 |

The run of commit e749033 on 12 two-core VMs had 8 server hosts, and 4 client hosts with `record --rate 200`, 3 of them with a proxy. Two clusters of
8 nodes, one per replica mode, shared those hosts and 68 faults in 6 minutes: power losses of server hosts (80 restarts) and of client
hosts, four of them behind a partition; partitions, one-way too; pauses; packet loss; and killed and paused proxies.
The VMs' power loss keeps direct writes, so it undoes less than `fault_disk`.

## Simulator

| Command | Commit | Operations | Replica crashes | Rolled-back acknowledgments | Failed seeds |
|---|---|---|---|---|---|
| `minitx_simulator --seeds 1000000` | `04e0498` | 331 million | 8.8 million | 5.8 million | 0 |

A seed takes about 16 ms of one AMD EPYC core. `--first-seed` splits the range among machines.

The test suite runs seeds 1 to 1,000, the rule tests below, and a test that a seed reproduces its run.

## Replication overhead

[performance-scenarios.md](#failover) has the failover and disk stall figures.

The figures below come from a 32-core virtual machine that other jobs shared, at load averages of 30 to
200. Run the scripts in `benchmarks/replication` with `PYTHONPATH=python:tests`.

`measure_overhead.py` runs one node with three replicas on loopback:

| | |
|---|---|
| Idle primary | 0.3-0.5% of a core, 40-55 wake-ups/s |
| Idle follower | 0.1-0.3% of a core, 22 wake-ups/s |
| One durable update at a time | 2.0-2.2 batches and 2.1-2.6 answers between the replicas, 7-9 wake-ups |
| 128 durable updates in flight | 0.10-0.13 messages between the replicas and 0.10-0.14 wake-ups per update |
| One read at a time, from Python | p50 63-78 us and 52-65 us of the replicas' CPU; with `--lease-duration 150ms`, 30-44 us and 12-15 us |

An idle manager with 1,000 single-replica nodes uses 7% of a core.

## Restore

[performance-scenarios.md](#commands) has the time of a backup beside that of `dd`.

`minitx restore --replicas 1` of four nodes with 1 GiB of random bytes each takes 10.0-11.4 s with its verification, or
360-420 MiB/s. That is three runs of 0.1.0 on a shared 32-core virtual machine whose cores other jobs saturated; `dd` wrote
to the same disk at 1.0-2.0 GB/s.

## A large directory

[performance-scenarios.md](#failure-and-contention-scenarios) has the figures of [one shared directory](#one-directory),
[`fs check`](#commands) and [the mount](#the-mount).

A large directory, with one client and one 2 GiB node. These times are of 0.1.0, on a 32-core AMD EPYC VM that other
work kept at a load average of 60 to 180, so they are pessimistic.

| Operation | Time |
|---|---|
| 1,000,000 durable creates, 512 in flight; the index then takes 257 MiB | 45 s |
| Listing the directory | 1.8 s |
| Looking up one uncached name | 84 us |
| `fs check` | 3.5 s |
| Unlinking everything; then `rmdir` | 58 s; 0.06 s |

## Simulator: failed seeds without each rule

Some rows were added during the work on 0.3.0.

Failed seeds among the first 1,000 at commit `c24f7f8`, with
`--disable-rule RULE --profile PROFILE --seeds 1000 --max-failures 1000`:

| Rule | | Profile | Failed | Most common failure |
|---|---|---|---|---|
| `forced_abort_fence` | S1 | `resolution` | 541 | `partial_commit` |
| `vote_sealing` | S2 | `resolution` | 31 | `partial_commit` |
| `persisted_revocation` | S3 | `resolution` | 14 | `aborted_but_applied` |
| `recovered_vote_locks` | S4 | `resolution` | 470 | `dependency_cycle` |
| `recovered_vote_sealing` | S4 | `resolution` | 4 | `applied_twice` |
| `outcome_retention` | S5 | `resolution` | 925 | `partial_commit` |
| `expired_client_unknown` | S5 | `resolution` | 15 | `applied_twice` |
| `read_lock_resolution` | S6 | `read_locks` | 14 | `dependency_cycle` |
| `read_failover_check` | S6 | `read_locks` | 13 | `dependency_cycle` |
| `dependency_inheritance` | S7 | `rollback` | 882 | `read_of_unapplied_write` |
| `session_dependencies` | S8 | `rollback` | 928 | `session_prefix` |
| `failure_log_first` | S9 | `rollback` | 46 | `read_of_unapplied_write` |
| `loss_check_before_merge` | S10 | `rollback` | 921 | `partial_commit` |
| `speculation_limit` | S11 | `rollback` | 42 | `rollback_too_deep` |
| `durable_failures` | S11 | `rollback` | 58 | `unrequested_early_result` |
| `replicate_before_reply` | S12 | `deposed_primary` | 417 | `rollback_without_crash` |
| `read_lease` | S13 | `deposed_primary` | 373 | `dependency_cycle` |
| `lease_expiry_before_failover` | S13 | `deposed_primary` | 103 | `dependency_cycle` |
| `best_log_election` | S13 | `elections` | 393 | `no_progress` |
| `catch_up_before_quorum` | S14 | `elections` | 64 | `durable_update_lost` |
| `peer_consultation` | S14 | `old_disks` | 717 | `unexpected_error` (a client's data-loss error) |
| `stored_persisted_lsn` | S14 | `old_disks` | 581 | `unexpected_error` (the same) |
| `ballot_confirmation` | S14 | `manager_state` | 152 | `unexpected_error` (the same) |
| `failure_log_merge` | | `manager_state` | 627 | `fatal_error` |
| `stored_membership` | | `manager_state` | 117 | `membership_lost` |
| `persist_log_before_checkpoint` | | `checkpoints` | 5 | `notice_names_survivor` |
| `restored_aborts` | | `backup` | 130 | `backup_has_uncommitted_update` |

## Scenarios of release 0.3.0

These figures are those of release 0.3.0. Unless a section says otherwise, the clients and all servers run on one otherwise idle 32-core AMD EPYC VM with one virtual disk, with
default settings and durable acknowledgments. A cell is the median and the range of three runs, and every run verified its answers.
[performance.md](../docs/performance.md) has the figures under steady load, and [benchmarks.md](../docs/benchmarks.md) explains the commands.

### Failover

```sh
sudo PYTHONPATH=python:tests python3 benchmarks/replication/measure_failover.py pause cut_leader stop
```

Four nodes of three replicas in network namespaces with TLS and proxies, under `bench fs` from 8 clients at 5,000 updates/s. The gap is the longest
time between two commits on the affected node. Its p99 covers the 2 s after the fault. "Normal" is the other nodes' p99 in the 3 s before.
The targets are a gap of 300 ms and 2 times the normal p99. Each trial is listed; none undid an update or failed an operation.

| Fault | Gap, ms | Affected p99, ms | Unaffected p99 / normal |
|---|---|---|---|
| The primary's process is paused | 188, 192 | 166, 176 | 1.0, 0.8 |
| The host of the primary and of the leading manager is cut off | 97, 98, 105 | 75, 78, 83 | 0.9, 1.0, 1.0 |
| The primary stops gracefully | 9, 13 | 3.2, 4.6 | 0.9, 1.0 |

Without arguments the script also kills the primary, cuts it off in one direction, and stalls its disk. The gap is longer when
thousands of clients without a proxy must repeat their TLS handshakes; `benchmarks/replication/measure_reconnection` measures that.

### Dead coordinators

```sh
minitx bench hot --overwrite --scenario killed-coordinator --duration 2s      # or stopped-coordinator; 4 nodes
```

The p99 of a conflicting minitransaction in milliseconds, from the fault and including its own durable commit. A run has
116 to 173 trials. Every surviving coordinator reported the true outcome.

| Fault | Target | 1 replica | 3 replicas |
|---|---|---|---|
| SIGKILL | 5 | 2.6 (2.4-2.7) | 2.9 (2.8-3.0) |
| SIGSTOP | 10 | 3.1 (2.6-3.2) | 4.4 (4.0-4.5) |
| None, in the same six runs | | 1.3 (1.0-6.9) | 1.8 (1.6-2.0) |

### Hot words, plain compare and write

These figures are **in simulated time**, with the production code, one run each. A message takes 20 to 100 µs and a sync 250 µs, and processing is nearly free. They
show the policy's efficiency, not a machine's speed. `minitx bench hot --overwrite --scenario compare` and `--scenario queue` run such loads on real processes.

#### Words on several nodes

```sh
build/benchmarks/simulated_contention --hot-nodes 3 --read-first --sessions 64 --no-bystander [--reread] [--replicas 3] [--durable]
```

Each operation reads one word on each of 2, 3 or 8 nodes, and increments them all. The ranges cover these node counts and 8, 64 and 4,000 sessions. The target is 60% of
one session's rate, and is met. A commit takes two attempts, no operation timed out, and none waited much longer than one pass through the queue.

| Replicas | Acknowledgment | One session on 2, 3, 8 nodes, commits/s | Retry with the returned bytes | Retry after a new read |
|---|---|---|---|---|
| 1 | Early | 3,600, 3,360, 2,980 | 92-100% | 64-67% |
| 1 | Durable | 1,890, 1,825, 1,695 | 87-136% | 95-100% |
| 3 | Early | 2,030, 1,920, 1,750 | 95-100% | 66-67% |
| 3 | Durable | 1,350, 1,315, 1,225 | 94-120% | 94-97% |

A single session that remembers the values instead of reading them is twice as fast: 7,105 early commits/s on two nodes, of which 64 sessions reach **49%**.

A durable loop makes at most one commit per sync. With syncs of 8 ms, 32 sessions make 118 two-node commits/s.

#### Overload

```sh
build/benchmarks/simulated_contention --private-nodes 1 --rate 15000 --timeout-ms 1000 --warm-up-ms 1300 --recovery-rate 950 --recovery-ms 1500
```

The load is one hot word alone, one in two-node updates, or three on three nodes, in both replica modes and both acknowledgment modes. The timeout of 5 s was run only for the second load,
and at 10 times the capacity only when durable. The recovery ends with the last operation that takes over 20 ms.
The table predates 0.4.0; the command above now gives a recovery of 0.3 s.

| Timeout | Offered / capacity | Goodput / capacity | Recovery, s | Other words' p99 / idle |
|---|---|---|---|---|
| Target | | 80% | 1 | 2 |
| 0.1 s | 2, 4, 10 | 94-101% | 0.04 | 0.9-1.5 |
| 1 s | 4 | 94-100% | 0.6 | 1.0-1.5 |
| 5 s | 2, 10 | 84-100% | 0.7 | 1.0-1.4 |

Two loads **miss** the goodput target. If every operation starts with a read of two hot nodes, it is 61% at twice the capacity and 44% at 10 times.
If a loop gives each attempt a whole new timeout, it is 52% at twice the capacity. A burst that fits within the timeouts is served in order, so it delays later operations until it has drained.

#### A shared word without a compare

```sh
build/benchmarks/simulated_contention --blind --private-nodes 2 [--replicas 3] [--durable]
```

Three-node commits per second from 64 sessions. That is one per round trip, with no dependency wait. A vote of three replicas includes a second round trip.

| Replicas | Early | Durable |
|---|---|---|
| 1 | 8,180 | 8,270 |
| 3 | 4,510 | 4,455 |

### One bitmap

```sh
minitx bench hot --overwrite --scenario allocate --clients 1000 --duration 2s        # 4 nodes
```

Three-node commits that all allocate from one bitmap, in a closed loop. The target is 50,000 per second with one replica. No bit was given twice.

| Replicas | Commits/s | p99, ms |
|---|---|---|
| 1 | 78,500 (77,200-89,500) | 25 (22-26) |
| 3 | 74,900 (71,200-85,800) | 26 (24-28) |

### Commands and the mount

```sh
python3 benchmarks/interfaces/time_commands.py --parts calls transfers mount --mebibytes 200
```

Wall-clock time on one node with one replica, with random data. A command's time includes the start of its process.

| Command | Time |
|---|---|
| `minitx read`, 5 bytes; nearly all is process start | 10.7 (9.2-10.9) ms |
| `minitx write`, 5 bytes | 10.9 (8.8-11.2) ms |
| `dd` write of 200 MiB, direct and synced | 0.17 (0.11-0.18) s |
| `dd` read of 200 MiB, direct | 0.092 (0.090-0.110) s |
| `minitx load` of 200 MiB | 0.34 (0.31-0.38) s |
| `minitx backup` of 200 MiB, with its verification | 0.58 (0.58-0.68) s |

A load writes each byte to the log and to the checkpoint, so it **misses** its target, the rate of `dd`. A backup writes each byte once and reads it twice.

The mount has its default options, and one process uses it. The kernel caches no metadata, so a `stat` validates the directory, the name and the
file at the node.

Since 0.4.0, each update, open and close waits for a sync. The last two columns are from alternating runs on a VM that other work kept at a load average of 120 to 150.

| Operation | 0.3.0 | 0.3.0, busy VM | 0.4.0, busy VM |
|---|---|---|---|
| `stat` | 490 (460-540) µs | 410 (190-440) µs | 230 (170-260) µs |
| Create, write 4 KiB, close | 1,490 (1,470-1,600) µs | 1,250 (950-1,550) µs | 8,530 (6,290-10,120) µs |
| Open, read 4 KiB, close | 1,490 (1,480-1,540) µs | 1,280 (1,070-2,110) µs | 5,610 (3,590-9,620) µs |
| `unlink` | 760 (730-800) µs | 790 (420-840) µs | 2,930 (2,320-4,140) µs |
| Write 200 MiB in calls of 1 MiB, and `fsync` | 0.68 (0.60-0.70) s | 1.35 (1.34-1.45) s | 2.06 (1.81-2.07) s |
| Read 200 MiB | 0.24 (0.24-0.25) s | 0.49 (0.47-0.76) s | 0.43 (0.42-0.55) s |

## Restart of release 0.3.0

A node with one replica is filled with 1 GiB of random bytes by `minitx load`, and killed at once. `minitx up` and a `minitx write` of its last bytes then take
0.34 (0.30-0.38) s together. That is three runs on an idle 32-core AMD EPYC VM with one disk, and the target is 1 s.

## The main figures of 0.3.0, and the populated scenario of 0.4.0

### A populated file system

```sh
benchmarks/scale/measure_scale.py --nodes 16 --replicas 3 --node-size 1GiB --clients 320 --rate 12000 --warm-up 2s --fill 0.9
```

One 32-core AMD EPYC VM runs 16 nodes of three replicas, 320 clients and the proxy. The [populated scenario](../docs/benchmarks.md#a-populated-file-system) has 15 million files, in 90% of the inodes.
The default scenario has `--read-ratio 4` in place of `--fill`, so both have four reads per update. A cell is the median and the range of three runs of 10 s, with the library and the servers of release 0.4.0.

| Scenario | Updates/s | p50, ms | p99, ms | Exchanges per update; per lookup | Server CPU time per update |
|---|---|---|---|---|---|
| Default | 12,000 | 5.1 (5.1-6.2) | 9.0 (8.6-14) | 1.00; 1.00 | 749 (729-912) µs |
| Populated | 12,000 | 8.1 (7.3-9.6) | 32 (29-38) | 1.71; 2.48 | 929 (889-976) µs |
| Populated | 24,000 | 11 (11-11) | 47 (41-52) | 1.63 | 503 (503-515) µs |
| Populated, `--depth 8` in a closed loop | 39,000 (34,000-41,000) | 11 (11-12) | 59 (53-71) | 1.55 | 320 (309-348) µs |

A cold path of six components takes 14 exchanges. All sections below use the default scenario.

### Dense cluster

200 nodes of three replicas run on 16 server VMs, and 4,000 client processes on 16 more. Each VM has 8 cores and a proxy, and all connections between
hosts use TLS. The load is the reference load, but the data is not: it is 64,000 files, not 2 TB. The hypervisor withheld 2 to 8% of the CPU time.
The method is [`measure_cluster.py`](../benchmarks/README.md#scale-on-many-machines) with `fs --directories-per-node 64`. No operation failed in any run.

| Offered per second | Runs | Updates/s | p50, ms | p99, ms | p99.9, ms | Floor's p99; p99.9, ms |
|---|---|---|---|---|---|---|
| 300,000 updates | Three of 60 s | 300,000 | 32 (30-33) | 69 (64-75) | 97 (91-108) | 21-24; 29-34 |
| 450,000 updates | One of 10 s | 450,000 | 38 | 193 | 324 | |
| 200,000 updates, 800,000 reads | One of 15 s | 200,000 | 38 | 139 | 242 | |
| 300,000 updates, 1,200,000 reads | One of 15 s | 292,000, **not sustained** | 186 | 3,100 | 4,000 | 27; 40 |
| 300,000 updates; all processes of a server VM are killed | One of 12 s | 300,000 | 34 | 115 | 623 | |

Reads had about the latency of updates. With four reads per update, the thread of the hottest node is the limit. No primary changed except in the last row,
where the 13 primaries of the killed VM did. The floor's runs lasted 12 s.

| Figure | Result | Target |
|---|---|---|
| p99 at 300,000 updates/s | About 3 times the floor's | 2 times, **missed** |
| p99.9 at 300,000 updates/s | 3 to 4 times the floor's | 5 times |
| CPU time of replicas and server proxies per update, at 300,000/s | 169 (168-171) µs; 266 (266-273) µs for the whole VMs | 100 µs, **missed** |
| CPU time of clients and their proxies per operation, with reads | 86 µs at 1,000,000 operations/s; 60 µs in overload | 70 µs, **missed** at the sustained rate |
| Highest rate with a p99 under 100 ms | Between 300,000 and 450,000 updates/s | 600,000, **missed** |
| Slowest update when a server VM's processes are killed | 1.0 s; the p99 is normal again within 6 s | 0.1 s, **missed** |
| CPU time of an idle server VM | 2.7 (1.7-3.9)% | 2%, **missed** |

### One machine

An otherwise idle 32-core AMD EPYC VM with one disk runs every server, every client and the proxy, on loopback. A cell is the median
and the range of three runs of `bench fs`, each on a new cluster. No primary changed. [The journal](baseline.md#release-030) compares them with earlier releases.

```sh
benchmarks/scale/measure_scale.py --nodes 16 --replicas 3 --node-size 256MiB --clients 320 --rate 24000 --duration 5s --per-process
```

| 16 nodes of three replicas, 320 clients, 24,000 updates/s | Result |
|---|---|
| p50; p99 | 4.4 (4.4-5.1) ms; 8.2 (7.6-10.8) ms |
| CPU time of the machine per update, from `/proc/stat` | 583 (579-586) µs. The target of 250 µs is **missed**. |
| The same from the processes' CPU clocks | 621 (610-631) µs: replicas 384, clients 175, proxy 62 |
| Context switches per update | 17 (15-17) |
| Proportional set size of a client; of the proxy | 2.9 (2.9-3.0) MiB; 10 MiB |

```sh
benchmarks/scale/measure_scale.py --clients 4000 --rate 300000 --duration 10s
```

With 200 nodes of one replica and 4,000 client processes, the target is 300,000 updates/s without an error. It is **missed**: it allows 106 µs of CPU time per
update, so the machine saturates and the queue grows.

| Run | Updates/s | CPU time per update | p50 | p99 | Failed operations |
|---|---|---|---|---|---|
| 1 | 240,000 | 129 µs | 0.8 s | 7.2 s | 0 |
| 2 | 245,000 | 127 µs | 0.6 s | 8.5 s | 0 |
| 3 | 271,000 | 113 µs | 0.6 s | 4.7 s | 0 |

The latency grows with the length of the run, and operations can time out in a run of 30 s.

### One client

`PYTHONPATH=python benchmarks/interfaces/time_idle_cluster.py` times blocking C++ calls on an idle cluster on the same VM. A cell is the median and the
range of three runs' medians. A read of three replicas includes the [round trip that confirms it](../docs/replication.md#reads).

| Replicas | Item | Early write | Durable write | Read |
|---|---|---|---|---|
| 1 | 128 B | 168 (162-176) µs | 323 (292-323) µs | 128 (125-129) µs |
| 1 | 128 B on each of 3 nodes | 267 (261-273) µs | 509 (508-567) µs | 215 (196-232) µs |
| 1 | 16 MiB | 15 (15-15) ms | 32 (32-33) ms | 11 (11-12) ms |
| 3 | 128 B | 289 (283-294) µs | 500 (497-534) µs | 200 (191-202) µs |
| 3 | 128 B on each of 3 nodes | 467 (456-470) µs | 860 (844-879) µs | 342 (335-344) µs |
| 3 | 16 MiB | 34 (33-35) ms | 54 (53-59) ms | 15 (14-28) ms |

The times include building the minitransaction and checking the result, and so the page faults of the benchmark's own [buffers](../docs/api.md#large-items).

### Per server core, against Valkey

```sh
benchmarks/compare_kv.py valkey --duration 1 --rounds 3
```

One node on loopback on the same VM: 64 client processes, two compares and two writes of 128 bytes, durable. Valkey 9.1 runs a function with
`appendfsync always`. The figures are updates per CPU-second of the servers and the proxy, as the median and the range of three alternating rounds.
Rounds this short include the prewriting of a new log's segments.

| In flight per client | Valkey | minitx | Ratio | Target |
|---|---|---|---|---|
| 1 | 35,000 (33,000-36,000) | 56,000 (50,000-60,000) | 1.7 (1.4-1.7) | 2, **missed** |
| 16 | 99,000 (90,000-106,000) | 356,000 (309,000-360,000) | 3.6 (2.9-3.9) | 5, **missed** |

### Rollback depth

200 nodes with early acknowledgments, each sharing updates with 51 others per 10 ms. All replicas of one node lose power.
The targets: under 1% of the last 200 ms of updates undone, none older than 200 ms, and 95% of the updates that neither
touch nor depend on the node within the normal p99 while it is down. [benchmarks.md](../docs/benchmarks.md#rollback) defines the figures.

They are **in simulated time**, with the production code, at 200,000 three-node updates/s: one seed of `build/benchmarks/simulated_rollback --replicas R --sync-us S` per row.

| Replicas | Sync | Undone, of 40,000 | Nodes involved | Oldest undone | Independent updates within the p99 |
|---|---|---|---|---|---|
| 1 | 250 µs | 4 | 9 | 0.1 ms | 98.6% |
| 3 | 250 µs | 1 | 3 | 0 ms | 98.1% |
| 1 | 10 ms | 196 (0.5%) | 186 | 18 ms | 96.6% |
| 3 | 10 ms | 129 (0.3%) | 153 | 10 ms | 92.3%, **missed** |
