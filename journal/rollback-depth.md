# Rollback depth of the implementation

[dependency-granularity.md](dependency-granularity.md) chose the design with a model, and has the figures of per-node tracking: about 60,000 updates undone, on all 200 nodes.
This entry measures the real code.

## Which updates depend on the lost node

The target is that 95% of the updates that neither touch the lost node nor depend on it keep the normal p99. The first report counted the dependents as late, got 86 to 92% with 10 ms syncs, and
took that for an artefact. It was not.

Real and simulated runs now keep a trace of the updates around the crash, and share one analysis. An update is *dependent* if it shares a word or a session with an undone update: exactly then it
would inherit a lost point. An update that only waits for the lock of a dependent one counts as independent, and so as late. A wider definition, by any pending update that names the lost node,
would have excused most of the load.

## 200 nodes, 50 peers per 10 ms, in simulated time

That takes 200,000 three-node updates per second. `build/benchmarks/simulated_rollback` runs the production nodes, manager and clients with early acknowledgments, 4,000 sessions and 5,000
Zipf 0.8 ranges per node. All replicas of one node lose power for 200 ms. [earlier-figures](earlier-figures.md#rollback-depth) has the current figures.

### Dependents kept their locks

A dependent update waits for the lost point at one participant, without locks there. It kept its locks on the others. A waiter's poll aborted it only after 20 ms, and its client then retried at once.
The number of such updates grows for as long as the node is down.

| Independent updates within the normal p99, 10 ms syncs | 3 nodes per update, 1 replica | 3 replicas | 8 nodes per update, 1 s down |
|---|---|---|---|
| Before | 93.5% (one seed) | | 61.7% |
| The abort names the points, and the client waits for them before it retries | 93.2-96.4% | 88.7-95.2% | 98.1% |
| Also, the first poll aborts such a prepare | 95.4-98.2% | 95.9-97.2% | |

Without a failure the figure is 99% by definition. Of the late ones that remain in the worst seed, three quarters overlap no other update on their words.

Returning the points at once, without a poll, was rejected by reasoning: behind a disk that is always slow, an update would never reach the limit of three waits after which it runs regardless.
The poll has no such problem, since it comes after the attempt's arrival timeout, which doubles.

### The limit on inherited points

The model predicted 5% undone with 10 ms syncs, and suggested a tighter limit on inherited points. The real code undoes about a tenth of that, and a tighter limit only costs latency
(one replica, 10 ms syncs, 100,000 ranges, one seed):

| Limit, in syncs | Undone | Normal p50 | Normal p99 |
|---|---|---|---|
| 3 (kept) | 120 | 0.15 ms | 0.25 ms |
| 2 | 61 | 0.19 ms | 27 ms |
| 1.5 | 56 | 12 ms | 30 ms |
| 1 | 69 | 20 ms | 39 ms |

With the default 5,000 ranges and three seeds, a limit of 1 sync undoes 51-95 updates instead of 105-148, and raises the normal p50 from 0.15 ms to 22 ms and the p99 from 6 ms to 52 ms.

## Real processes

`benchmarks/scenarios/measure_rollback` stops one node without closing its sockets, and its FUSE disk drops the unsynced writes. Each node's counter must equal the acknowledged updates
minus those in notices; that held in every run.

A participant costs a server about 230 µs per update at these rates, and three times that with three replicas, since nearly every message and sync is a wake-up of its own. 50 peers with three-node
updates are 600,000 participations per second. Updates over *k* nodes need only about 1,160,000 / (*k* - 1), so real runs use wide updates, and more ranges to keep their conflicts comparable.
The price is that *k* / 200 of all updates name the lost node, which inflates the undone fraction.

| Where | Nodes per update | Updates/s | Peers per 10 ms | Result |
|---|---|---|---|---|
| 100 VMs of 3 cores | 8 | 26,000; 15,000 | | Collapsed before the crash |
| | 32 | 1,250 | | Collapsed, with 10,000 ranges |
| 20 VMs of 8 cores | 16 | 5,200 | | Collapsed: a cold start, with 40,000 TLS handshakes between the nodes |
| | 16 | 2,600 | 28 | 2 of 503 undone, 99.3% within the p99 of 86 ms |
| | 32 | 1,250 | 46 | 4 of 232 undone, 54% within the p99; collapsed after the crash |
| 32 cores, 3 replicas | 32 | 1,300 | 52 | CPUs saturated: median 0.3 s |
| 32 cores, 1 replica, tmpfs, no tail dropped | 16 | 4,800 | 51 | Two runs with medians of 5 and 7 ms: 97.5% and 92.6% within the p99 |
| The same | 32 | 1,300 | 59 | Median 3 ms: 89.7% within the p99 |
| 32 cores, FUSE disks | 16 to 64 | 300 to 4,800 | 34-65 | The 18 runs in [earlier-figures](earlier-figures.md#rollback-depth) |

The VM rows are single runs with one replica and 10 ms syncs. Their traffic passes a tunnel that saturated at a few thousand messages per second and VM. Peers then look silent for 50 ms, nodes refuse
updates that name them, and the retries keep the tunnel saturated: 9.3 million refusals for 0.3 million commit records. Those runs predate the longer backoff after refusals.

The two tmpfs rows predate the abort at the first poll. They show the limit of this method: the disk emulation's CPU time pushes the machine from a median of 5 ms into saturation. An unsaturated real run with 10 ms syncs,
or with three replicas, needs more cores or a network without tunnels.

Two mistakes cost runs. One FUSE mount serves ten calls at a time, so 48 replicas on one mount had 100 ms syncs; each node now has its own. And the script's first version
did not put the node on its disk at all, which showed only as a suspicious zero updates undone.

### Wide updates were quadratic

Reaching 50 peers with fewer, wider updates exposed a cost: each participant of an early-acknowledged commit watched every other one's point. For 16 nodes that is 480 messages. The
client follows the same points anyway, so with four or more participants it now tells each of them when the commit is durable.

| 200 nodes, 16 per update, tmpfs, one run each | Watches (load average 260) | Notices (load average 55) |
|---|---|---|
| 1,000 updates/s: server CPU seconds in 3 s | 37.5 | 18.5 |
| Its median latency | 68 ms | 2.8 ms |
| Highest rate before the crash | about 1,500/s | about 2,900/s |

The different load exaggerates the latency gain. The notice concerns only the client's own commit. Forwarding persisted LSNs instead would have let one client
corrupt a node's knowledge of another.
