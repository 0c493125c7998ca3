# The dense cluster and a tenth of the full size, for 0.5.0

## Questions that one machine cannot answer

One 32-core machine saturates at a fifth of the customer's load, has no network delay, and holds two full nodes.

| Question | Smallest cluster that answers it |
|---|---|
| Does 0.5.0 carry 300,000 updates/s and 1,200,000 reads/s from 4,000 clients, which 0.4.0 does not, and how far is its p99 from the floor's? | The dense cluster: 16 servers of 8 cores, and 20 client machines |
| Which pacing is best there, now that a proxy syncs for its followers? | The same |
| What does a killed or frozen host add at that load, and does the faster detector cause a failover without a fault? | The same |
| Does a tenth of the customer's data carry a tenth of the load while a host is killed, and what would the full size cost? | 20 servers with three replicas of 10 GiB each, and 6 client machines |

The floor probe runs first. If the hypervisor withholds over 10% of the CPU time, the latencies mean little, and the run ends.

## Result: both clusters lacked CPU time

| Floor probe, with four reads per update | Withheld from servers; clients | Worst VM | p50; p99, ms |
|---|---|---|---|
| Dense cluster, 300,000 updates/s | 19%; 18% | 50% | 13; 70 |
| 20 servers of 6 cores and 5 clients of 8, 30,000 updates/s | 24%; 35% | 62% | 20; 101 |

Both were returned at once, so the second was never filled, and no question above has an answer. The full size was not tried.

Two runs of 12 s had been queued behind the dense cluster's floor. Their build had the monitor streams, the reads through proxies and the host journal.
No operation failed, and every answer was right.

| 300,000 updates/s offered | Completed | Replicas; server proxies, µs per update | Clients; their proxies, µs per operation | Busiest replica thread | Failovers |
|---|---|---|---|---|---|
| No reads | 301,000 | 106; 38 | 159; 41 | 38% | 2, and 6 in the set-up |
| Four reads each | 253,000 | 136; 50 | 61; 14 | 46% | 6, and 3 in the set-up |

- The servers took 144 µs per update, against 169 for 0.3.0 on other VMs. 0.4.0 completed 175,000 updates/s with reads, also with 20 to 39% withheld.
- The servers wrote 1.8 and 1.6 KB to disk per update and replica, against a target of 1 KB.
- The proxies confirmed 85% of the reads. The hottest thread ran for under half of the time, but its VM's time was withheld too, so that is no proof of headroom.
- The slowest updates still take 8 to 9 s, against 0.26 s for the floor. Once, `status` reported all replicas of the most starved VM as down.
- The detector takes a starved VM for a silent one: the last lines of the logs had 101 such reports. Whether 0.4.0 fails over less there was not measured.
