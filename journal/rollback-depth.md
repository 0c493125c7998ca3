# Rollback depth of the implementation

[dependency-granularity.md](dependency-granularity.md) chose the design with a model, and has the figures of per-node tracking: about 60,000 updates undone, on all 200 nodes.
This entry measures the real code.

## 200 nodes, 50 peers per 10 ms

That takes 200,000 three-node updates per second, more than the test machine can serve. `build/benchmarks/simulated_rollback` therefore runs the production nodes, manager and
clients in simulated time, with early acknowledgments, 4,000 sessions and 5,000 Zipf 0.8 ranges per node. All replicas of one node lose power for 200 ms. Each run had 49 to 53 peers per 10 ms, and about
40,000 updates in the last 200 ms.

| Replicas | Sync | Seeds | Undone | Nodes | Oldest undone | Other updates within the normal p99 |
|---|---|---|---|---|---|---|
| 1 | 250 us | 3 | 0-4 | 0-9 | 0.2 ms | 98.2-98.4% |
| 3 | 250 us | 3 | 0-1 | 0-3 | 0.1 ms | 98.2-98.4% |
| 1 | 10 ms | 3 | 105-148 (0.4%) | 141-167 | 14 ms | 90.6-91.6% |
| 3 | 10 ms | 3 | 133-204 (0.5%) | 159-190 | 16 ms | 86.4-88.8% |
| 1, `--ranges 100000` | 10 ms | 3 | 103-120 (0.3%) | 146-159 | 18 ms | 97.7-98.3% |

The last column is 99% without a failure. It counts the updates that wait because they depend on the lost node as late, so it is a lower bound for the
target of 95% of the independent ones. With 10 ms syncs and few ranges it does not show that target.

The model predicted 5% undone with 10 ms syncs, and suggested a tighter limit on inherited points. The real code undoes a tenth of that, and a tighter limit only costs latency
(one replica, 10 ms syncs, 100,000 ranges, one seed):

| Limit, in syncs | Undone | Normal p50 | Normal p99 |
|---|---|---|---|
| 3 (kept) | 120 | 0.15 ms | 0.25 ms |
| 2 | 61 | 0.19 ms | 27 ms |
| 1.5 | 56 | 12 ms | 30 ms |
| 1 | 69 | 20 ms | 39 ms |

With the default 5,000 ranges and three seeds, a limit of 1 sync undoes 51-95 updates instead of 105-148, and raises the normal p50 from 0.15 ms to 22 ms and the p99 from 6 ms to 52 ms.

## Real processes

`minitx bench hot --scenario rollback --ack early` kills a node, which loses only the records that it had not yet written. It checks that each node's counter equals the acknowledged updates
minus those in notices; that held in every run. The 32-core VM was shared with builds and other tests. Three runs each, of three-node updates:

| Cluster | Updates/s | Peers per 10 ms | Undone, of the last 200 ms | Oldest undone |
|---|---|---|---|---|
| 200 nodes, 1 replica, local disk | 4,000 | 1 | 0 of about 780 | |
| 16 nodes, 1 replica, 10 ms syncs | 3,000 | 7 | 10-26 of about 550 | 21 ms |
| 16 nodes, 3 replicas, 10 ms syncs (disk emulation saturated) | 3,000 | 2-5 | 0-30 of 320-671 | 75 ms |

At 16 nodes, 19% of the updates touch the lost node, so one sync interval of them is already 1%. The slow syncs came from `build/tests/fault_disk`, with `latency 10000`.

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

Real processes still reached only 42 peers per 10 ms (32 nodes per update), and only in overload, where goodput fell and attempts rose to between 3 and 12 per commit; with 10 ms syncs almost nothing committed. Two causes are suspected, and not fixed:
a session's old points make every participant of its next update watch them all, and a node refuses updates that name a peer that has been silent for 50 ms, which a saturated machine causes.
