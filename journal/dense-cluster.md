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
