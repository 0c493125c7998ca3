# The wake-ups of clients, and the pacing constants

## Problem

With 16 nodes of three replicas, 320 clients and 24,000 updates/s on one machine, 0.4.0 used 612 µs of CPU time per update, 175 of them in the clients, and had a p99 of 8.4 ms.
With four reads per update it was 937 µs and 31 ms. The targets were 200 µs and 3 ms, and 350 µs and 6 ms. **Both are missed.**

| Process | Profile |
|---|---|
| Client | 40% kernel, of which 22 points are the context switch and 6 the programming of timers. 58% user code and libc, in which no function has more than 2.5%. 3.0 wake-ups per update. |
| Proxy, with reads | 83% kernel. 51% is the `send` that wakes a process, nearly all of it the wake-up itself, and 17% its own sleep. |

Each client runs 75 updates/s, so it finds nothing in the CPU's caches; [client-cost.md](client-cost.md) has the attempts on that. An operation needs two wake-ups, for its scheduled start
and its reply, and one more per further participant. The load generator's 320 processes thus cost 100 to 115 µs per operation, and the second target allows 70 µs for everything.

*Concurrent* figures below come from two clusters that ran at the same time on an overloaded machine, each with 40 relayed clients and 3,000 updates/s.
*Alternating* ones come from `measure_scale.py --per-process --nodes 16 --replicas 3 --node-size 256MiB --clients 320 --duration 4s --rate 24000` on an otherwise idle 32-core VM. All of those builds included the [host journal](host-journal.md), and the figures do not hold without it.
Its hypervisor withheld up to 21% of the CPU time, so the runs differ more than many options do.

## One reply-probe timer per client: kept

Each link's timer expired 250 ms after a request, although the reply had long arrived.

| Concurrent, three runs | Wake-ups per update | Clients, µs |
|---|---|---|
| 16 nodes, a timer per link | 2.97, 2.98, 3.06 | 162, 166, 163 |
| That timer, cancelled when no reply is due | 2.62, 2.70, 2.73 | 159, 167, 160 |
| 64 nodes, a timer per link | 3.25, 3.30, 3.29 | 152, 155, 155 |
| One timer for all links | 2.65, 2.65, 2.89 | 153, 161, 110 |

The second variant still starts a timer per request, and misses the first voter of a multi-node update. The expected saving was 27 µs per wake-up. None is visible on an overloaded
machine, where no CPU has to leave its idle state. Alternating, the clients used 259, 228 and 177 µs before and 250, 177 and 151 µs after; the last pair had the least stolen time.

## Clients per proxy thread: 128 became 100

With reads, the proxy needs 20 µs per operation. 128 clients of 375 operations/s therefore need 70 to 96% of their thread, depending on the servers' share of that time, while five of the eight threads have no client.
Alternating, four runs each, of which the last two had little stolen time:

| Clients per thread; wake-ups/s | Reads per update | p99, ms | Machine, µs per update |
|---|---|---|---|
| 128; 40,000 | 4 | 33, 45, 28, 20 | 677, 670, 740, 765 |
| 40; 40,000 | 4 | 26, 20, 12, 11 | 620, 621, 700, 662 |
| 40; 96,000 | 4 | 60, 32, 25, 22 | 695, 735, 905, 917 |
| 64; 64,000 | 4 | 38, 27, 13, 10 | 706, 787, 770, 785 |
| 128; 40,000 | 0 | 10, 5.8, 6.0, 5.4 | 352, 328, 322, 305 |
| 64; 64,000 | 0 | 10, 8.3, 4.0, 4.4 | 415, 412, 387, 392 |

More threads halve the p99 with reads. But each has its own links between hosts, and the pacer counts each thread's write to a server as a wake-up, so the slots grow too. Neither cost was measured,
and below 100 the first thread would never relay local clients. 100 splits the 200 clients of a dense cluster's client host evenly over the two threads that they use anyway.
With 200 clients, 15,000 updates/s and four reads each on the overloaded machine, three alternating runs had a p99 of 71, 162 and 135 ms with 128, and 32, 65 and 98 ms with 100.

A better design moves a client when its thread is busy, and counts one wake-up per server and slot. It is not built.

## Pacing constants: unchanged

Alternating, three runs each, without reads:

| Wake-ups/s; polls per slot | p50, ms | p99, ms | Machine, µs per update |
|---|---|---|---|
| 9,600; 4 | 11, 12, 10 | 20, 25, 19 | 302, 309, 239 |
| 9,600; 8 | 9.6, 9.6, 11 | 18, 18, 26 | 248, 250, 316 |
| 19,200; 2 | 8.8, 9.0, 8.7 | 16, 16, 17 | 300, 308, 274 |
| 19,200; 4 | 7.4, 7.7, 9.7 | 14, 15, 20 | 305, 313, 348 |
| **40,000; 4** | 9.7, 3.7, 3.2 | 26, 8.6, 5.7 | 422, 343, 318 |
| 80,000; 4 | 3.5, 4.7, 11 | 13, 15, 37 | 474, 493, 445 |

The guess was that slots of at most 1 ms would be cheap once followers sleep behind the host journal. Twice the rate cost 40% more CPU time and gained no latency. A quarter of the rate saves
about a quarter of the CPU time, for three times the latency. Slots on links between hosts, and replies that skip them, need many machines and were not measured.

## Code on huge pages: not kept

The programs were linked with segments aligned to 2 MiB, and called `madvise` with `MADV_HUGEPAGE` and `MADV_COLLAPSE` on their code. `MADV_HUGEPAGE` alone left a newly linked file on small pages.

| Concurrent, three runs | Clients, µs | Replicas, µs |
|---|---|---|
| Small pages | 158, 178, 144 | 373, 381, 323 |
| Huge pages | 147, 158, 139 | 371, 354, 323 |

That is 3 to 11% of a client. It needs huge pages in the page cache, adds up to 8 MiB to each resident size, and can compact memory while a process starts. An application would gain only if
`libminitx.so` did it too.

## Rejected on paper

| Option | Why not |
|---|---|
| Futex waits | They replace the socket's buffer and `epoll`, under a tenth of either profile, and leave the wake-up. A client also waits for descriptors. |
| The proxy wakes a client only for the last vote | It saves 0.36 wake-ups per update, but delays a failed compare while the other participants hold locks. |
| A short path for one node | The coordinator's functions for several participants have under 1% each. |
