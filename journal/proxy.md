# A connection multiplexer per client host

## Problem

4,000 client processes and 200 nodes make 800,000 connections, each used less than once a second. An update then takes 5.5 to 6 TCP segments, no two messages
share a system call, and a failover costs the new primary 4,000 TLS handshakes. On virtual machines the packet rate is the limit ([many-machines.md](many-machines.md)).

Unless stated otherwise, figures are single runs of 6 to 8 s of `benchmarks/scale/measure_scale.py --clients 4000` on an otherwise idle 32-core AMD EPYC virtual machine.
Equal runs differ by up to 25%. CPU times are per update.

## Design

The server turns each stream back into a `Connection`, so the protocol and its safety rules are unchanged.

| Choice | Reason |
|---|---|
| Credits run from the client to the server, not per hop | The proxy can always read, so a stopped client blocks nobody, and the proxy needs no queue per stream. |
| Stream ids are never reused | A close needs no acknowledgment, and late frames are ignored. |
| Links use the server's normal port | No configuration. A 0.1.0 server refuses the first message, and clients then connect to it directly. |
| An abstract Unix socket named after the cluster id | No path to configure and no stale file. Any user could bind it, so clients check the peer's user id. |
| A silent server link is retired, not closed | Clients keep deciding when to give up, and a reconnection still gets a new TCP connection. |

## How to divide the work among threads

The first version (commit d9c233a) gave each thread a set of nodes, so that all messages to a node share one connection. Each client then needs a socket per thread.

| Threads own | Threads | In flight per client | Updates/s | Server, client, proxy CPU, µs | TCP segments |
|---|---|---|---|---|---|
| No proxy | | 1 | 96,000 | 120, 148 | 6.0 |
| Nodes | 4, paced | 1 | 46,000 | 146, 159, 64 | 2.4 |
| Nodes | 16 processes | 1 | 38,000 | 179, 192, 86 | 2.7 |
| Nodes | 12 processes with a session each (b) | 1 | 101,000 | 60, 124, 50 | 1.8 |
| Clients | 16, paced (b) | 1 | 81,000 | 96, 130, 50 | 3.6 |
| No proxy (b) | | 16 | 183,000 | | 5.6 |
| Nodes | 4, paced (b) | 16 | 132,000 | 56, 83, 10 | 0.54 |
| Nodes | 12 processes with a session each, paced (b) | 16 | 259,000 | 37, 41, 16 | 0.39 |
| Clients | 8, paced | 16 | 193,000 and 238,000 | 42, 34, 8 | 0.8 to 1.0 |
| Clients | 16, paced | 16 | 263,000; 249,000 over 60 s | 50, 35, 14 | 1.7 |
| Clients | 32, paced | 16 | 228,000 | 63, 42, 18 | 2.3 |

(b) means that all processes ran under `SCHED_BATCH`.

Threads that own clients were kept. They equal the best of the others in one process, with one descriptor per client, where the descriptor limit of 20,000 allows only four threads that own nodes.
Their cost is a connection per thread and node, so a thread took 128 clients before the next took any, and [now takes 100](client-wake-ups.md).

## What went wrong

**The proxy was slower than direct connections while 44% of the CPU time was idle.** The first guess was that four threads were saturated, but sixteen were no better.
Run queues showed the cause: woken clients queue on the CPU of the thread that woke them, 150 to 340 of them, while other CPUs have none. Direct connections hide this, because 200 servers do the waking.

| Attempt, by itself | Result | Kept |
|---|---|---|
| Pace the proxy's passes like a server's (10 cores of a busy machine, 1,250 clients, 4 in flight) | 68,000 to 88,000 updates/s; proxy CPU 21 to 11 µs; segments 1.4 to 0.5 | Yes |
| 16 threads instead of 8 | See above | Yes: one per two cores |
| Clients sleep in `poll` on the epoll descriptor, which drops the kernel's hint to run them on the waker's CPU | 202,000 against 193,000; on 10 cores 82,000 against 88,000 | No |
| Shared memory and an eventfd instead of the Unix socket, in a bare probe with 1,250 processes on 10 cores | 110,000-119,000 against 95,000-105,000 round trips/s; the waker's CPU 8-15 against 12-17 µs | Not built |

Shared memory saves the reads and writes but not the wake-up, which was more than half of the proxy's time.

**Clients took a busy proxy for a hung one.** In one run most had fallen back to direct connections. The probable cause was that the listener waited its turn behind thousands of ready sockets, and accepted 32 per turn.
The main thread now does nothing but accept, and no later run fell back.

## The default

The comparison had three alternating runs each. The proxy adds 0.1 to 0.4 ms to the median and 0 to 50% to transfers of 1 and 16 MiB, and lowers the throughput of
4,000 clients with one update in flight each (81,000 to 90,000 against 96,000 to 124,000). It removes a quarter to four fifths of the packets, up to two thirds of a server's CPU time, and the handshakes after a failover.
Those gains matter between machines and the losses on loopback. So clients use a proxy whenever one runs, the deployment guide starts one on client hosts, and `minitx up` starts none.

## Returning to the proxy

A client that fell back used to stay direct, so one restart of the proxy left its host with a connection per client and node. The options were reasoned, not measured:

| Option | Verdict |
|---|---|
| Close direct connections one at a time | An update of many nodes would be interrupted by each, and could time out. |
| Close only idle ones | The connection to a hot node is never idle, and the network layer cannot tell a waiting request from none. |
| Close all at once, at a random time per client | Chosen. It is one interruption, the same as the proxy's failure. |

A stopped proxy still accepts connections, so the client moves only after a pong. That also ends a stall of 1.5 s for each connection that was opened while the
proxy stayed stopped. If overload silenced the proxy, returning clients would do so again, so each repeated silence doubles the delay.

## Open

Run queues remain uneven with 16 threads (1 to 500 threads per CPU, 10% idle).
