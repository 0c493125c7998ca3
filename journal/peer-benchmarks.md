# Comparing with peers

## Problem

Throughput on a shared machine varies several-fold between runs, so only ratios from alternating runs mean anything, and only if each side
gets the same load and its best configuration.

## Choices

- **The same client shape.** Every system faces 64 clients that each sleep on one connection. On loopback the server pays for each wake-up: the echo probe reached 154,000 requests per CPU-second
  against 4 client threads and 42,000 against 64. A floor with few client threads would be one that no server can reach.
- **The peers' cheapest path.** etcd over gRPC, not its JSON gateway; clients on the leader; Valkey without log rewrites; ZooKeeper comparing versions instead of 128-byte values.
- **Python clients.** The metric is the server's CPU time, and 64 processes supply the load, so the comparison needs no peer SDK in the build.

## First results

`compare_kv.py --duration 3`, updates per server CPU-second, medians of three rounds, with the range of the ratio. Valkey 9.1.0, etcd 3.4.23, ZooKeeper 3.8.0. The 32 cores were shared with other tests, at a load average
of 85 to 240. ZooKeeper was still warming up at depth 1, which flatters that ratio.

| Peer | Depth | Peer | minitx | Ratio | Target |
|---|---|---|---|---|---|
| Valkey | 1 | 22,500 | 39,500 | 1.74 (1.52-1.75) | 2, or 0.9 of echo: missed |
| Echo | 1 | 57,300 | 39,500 | 0.71 (0.52-0.72) | |
| Echo with a sync | 1 | 41,100 | 39,500 | 0.87 (0.70-0.96) | |
| Valkey | 16 | 90,200 | 292,300 | 3.24 (2.46-3.34) | 5: missed |
| Echo with a sync | 16 | 399,200 | 292,300 | 0.57 (0.56-0.80) | |
| etcd, 3 members | 1 | 970 | 25,500 | 27.9 (24.6-28.8) | |
| ZooKeeper, 3 members | 1 | 2,800 | 25,500 | 9.7 (8.6-9.9) | 20: missed |
| Probe, 3 replicas | 1 | 27,500 | 24,100 | 0.85 (0.75-0.92) | |
| etcd, 3 members | 16 | 890 | 181,300 | 204 (197-218) | |
| ZooKeeper, 3 members | 16 | 6,000 | 181,300 | 30.3 (25.4-37.3) | 20: met |
| Probe, 3 replicas | 16 | 246,400 | 123,100 | 0.52 (0.50-0.56) | |

At depth 1 minitx is within 15% of a probe that only reads, syncs and replies, and under these conditions the probe itself misses those targets. At depth 16 about half of
the server's time is in user space: the tables of unpersisted writes and of outcomes, the reply queue, and `malloc`.
