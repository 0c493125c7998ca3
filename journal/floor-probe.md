# What the floor does, and what it leaves out

## Problem

The first probe sent one packet per request from a few threads. On a dense cluster it saturated the network before minitx could
have, with a p99 of 2.2 s at the reference load, so every ratio to it was flattering. A model that batched per pair of hosts
carried the same load at 37 ms.

## Choices

| Question | Choice | Why |
|---|---|---|
| Processes | One for each replica and client | Their wake-ups are a cost that minitx cannot avoid. |
| An update of several nodes | One request to each, and the slowest reply ends it | 1.36 independent requests per update understate the tail. |
| Hops through a replica's process | One, on the primary | A follower's process decides nothing before the sync, and a floor must not include avoidable hops. It still receives each record. |
| A full ring | The producer keeps a backlog | A dropped request would count as infinitely slow, and raise the floor. |
| Waking a relay | A busy one polls four times per interval; an idle one gets an eventfd | Producers make no system call under load, and an idle host adds no delay. |
| Bytes in the rings | Only a header | Copies are part of the protocol's cost. |

The interval trades latency for packets. With three servers and two client hosts in network namespaces, at 3,000 updates/s and 4
reads per update, on a busy machine:

| `--interval` | Update p50 | Packets that servers send per update | Server CPU per update |
|---|---|---|---|
| 0 | 0.6 ms | 10.6 | 404 µs |
| 2 ms | 5.1 ms | 2.5 | 207 µs |

The first probe remains as `echo_probe`: for one node with a connection per client, it is the right floor.

## Measuring the machines

The first version summed all network interfaces, and so counted a packet on a tunnel and again on its carrier. It now counts only
the interfaces that lead to the servers.
