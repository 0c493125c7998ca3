# The baseline

The tag `baseline`, commit 6667968, is the reference for speed work. Below it is compared with commit 4c01206 on an otherwise idle 32-core AMD EPYC virtual
machine, on loopback without TLS. Medians and ranges of three alternating runs, each on a new cluster; every run was verified and had no error.

```sh
minitx up --dir D --nodes 1 --replicas 1
minitx bench kv --cluster D --clients 64 --depth DEPTH --warm-up 500ms --duration 2s
minitx up --dir D --nodes 16 --replicas 3 --node-size 256MiB
minitx bench fs --cluster D --clients 320 --duration 3s [--rate 24000]
```

| Load | Figure | `baseline` | 4c01206 |
|---|---|---|---|
| `kv`, depth 1 | Updates per server CPU-second | 54,068 (53,709-65,883) | 53,608 (50,938-62,984) |
| | p99, µs | 1,711 (1,279-1,791) | 1,871 (1,583-1,871) |
| `kv`, depth 16 | Updates per server CPU-second | 460,428 (431,507-460,773) | 470,717 (453,718-537,751) |
| | p99, µs | 3,263 (3,231-3,263) | 3,359 (3,071-3,391) |
| `fs`, closed loop | Updates/s | 60,992 (57,658-62,368) | 66,798 (66,092-69,801) |
| | Updates per server CPU-second | 4,150 (4,102-4,380) | 4,743 (4,665-4,764) |
| | Attempts per commit | 1.168 (1.154-1.170) | 1.003 |
| | p99, µs | 16,639 (15,999-17,663) | 13,439 (12,159-14,719) |
| `fs`, 24,000 updates/s | Updates per server CPU-second | 2,501 (2,482-2,506) | 2,648 (2,607-2,742) |
| | Attempts per commit | 1.235 (1.225-1.289) | 1.003 |
| | p50, µs | 3,967 (3,775-3,999) | 3,775 (3,487-3,871) |
| | p99, µs | 7,807 (7,103-8,319) | 6,271 (6,143-6,335) |

`kv` has not changed beyond the noise. The `fs` gain is not like for like: `bench fs` now reserves directory indexes during its set-up, which avoids retries.

## Release 0.3.0

6667968, ccde388 (0.2.1) and 7bab57e ran alternately on one idle 32-core AMD EPYC VM, with the commands of [docs/performance.md](../docs/performance.md#one-machine). The scripts of 7bab57e
drove each build through `MINITX_BUILD_DIRECTORY`. Each run is listed in order. All were verified and had no failover, and only the 200 nodes of ccde388 had errors.
The hypervisor withheld 7% of the CPU time in the first run of the two earlier commits, 2% in that of 7bab57e, and under 1% afterwards.

| Load | Figure | 6667968 | ccde388 | 7bab57e |
|---|---|---|---|---|
| 16 nodes, 24,000 updates/s | p50, ms | 3.7, 4.3, 4.0 | 3.6, 4.8, 3.6 | 2.7, 2.3, 2.4 |
| | p99, ms | 6.7, 8.7, 7.7 | 6.2, 10.8, 6.4 | 5.1, 4.2, 4.0 |
| | µs per update, `/proc/stat` | 676, 629, 631 | 638, 598, 612 | 347, 294, 290 |
| | µs per update, process clocks | 629, 601, 611 | 593, 610, 581 | 367, 307, 299 |
| | TCP segments per update | 11.4, 11.2, 11.2 | 10.3, 9.7, 10.3 | 0.02 |
| | Context switches per update | 15.8, 15.8, 16.0 | 15.4, 13.3, 16.4 | 8.6, 8.6, 8.8 |
| | KiB per client | 1,428, 1,408, 1,385 | 1,974, 1,908, 1,943 | 2,842, 2,849, 2,944 |
| 16 nodes, closed loop | Updates/s | 66,600, 51,700, 58,500 | 66,100, 50,000, 66,000 | 64,700, 88,600, 90,000 |
| | p99, ms | 12.5, 22.3, 16.4 | 11.0, 16.6, 12.5 | 10.1, 6.3, 6.3 |
| | Servers' µs per update | 227, 252, 235 | 220, 245, 211 | 109, 71, 70 |
| 200 nodes, 300,000 offered for 30 s | Updates/s | | 164,000, 242,000, 249,000 | 287,000, 299,000, 280,000 |
| | Failed operations | | 2,354,355, 99,208, 45,755 | 0, 0, 0 |
| | µs per update, `/proc/stat` | | 143, 119, 116 | 93, 95, 100 |
| Idle, one replica | Early update, µs | | 142, 136, 136 | 187, 113, 154 |
| | Durable update, µs | | 251, 284, 274 | 368, 290, 275 |
| | Read, µs | | 105, 105, 104 | 139, 73, 118 |
| | Early write of 16 MiB, ms | | 16, 18, 17 | 35, 33, 28 |
| | Durable write of 16 MiB, ms | | 35, 40, 38 | 41, 40, 36 |
| | Read of 16 MiB, ms | | 19, 19, 18 | 12, 12, 11 |
| Idle, three replicas | Early update, µs | | 261, 270, 295 | 299, 290, 264 |
| | Durable update, µs | | 496, 473, 475 | 518, 504, 446 |
| | Read, µs | | 111, 102, 114 | 198, 205, 179 |
| | Early write of 16 MiB, ms | | 36, 40, 35 | 52, 52, 50 |
| | Durable write of 16 MiB, ms | | 60, 68, 63 | 64, 61, 61 |
| | Read of 16 MiB, ms | | 16, 14, 13 | 27, 25, 33 |
| `kv`, depth 1 | Updates per server CPU-second | | 53,000, 62,200, 49,000 | 51,000, 50,400, 52,300 |
| | Ratio to Valkey 9.1.0 | | 1.48, 1.66, 1.37 | 1.45, 1.35, 1.39 |
| `kv`, depth 16 | Updates per server CPU-second | | 458,000, 471,000, 495,000 | 369,000, 356,000, 394,000 |
| | Ratio to Valkey 9.1.0 | | 4.65, 4.57, 4.56 | 3.60, 3.51, 3.83 |

The main job takes half the CPU time of 0.2.1, through the [host journal](host-journal.md#replicas-of-one-node-on-one-host). Four figures are worse than in 0.2.1, beyond the noise:

- A small read of three replicas takes 1.8 times as long, since a round trip confirms it.
- A read of 16 MiB from three replicas takes 1.9 times as long. At 2df9499 it took 15 ms.
- An early write of 16 MiB takes 2.0 times as long with one replica, and 1.5 times with three. At 2df9499 it took 15 and 34 ms.
- One node at depth 16 makes 22% fewer updates per CPU-second, as it did at 2df9499.

709aeda causes the slower large items. It logs a large write in slices, so that other clients wait less. Against its parent, in ms for 16 MiB:

| Replicas | Operation | 15cec0f | 709aeda |
|---|---|---|---|
| 1 | Early write | 14, 14, 17 | 33, 32, 33 |
| 1 | Durable write | 30, 30, 33 | 39, 40, 45 |
| 3 | Early write | 35, 40, 36 | 44, 47, 56 |
| 3 | Durable write | 48, 52, 56 | 62, 63, 67 |
| 3 | Read after the durable write | 16, 19, 28 | 26, 30, 33 |

On another VM, daffbf2 repeated the load of 24,000 updates/s: 345, 326 and 313 µs per update from `/proc/stat`, at a p99 of 93, 4.6 and 4.5 ms. The first run had a normal p50,
and no error or failover. It began about 20 s after the builds, whose writeback may have delayed its syncs; that cause was not confirmed.

[Repairs](../docs/performance-scenarios.md#cut-links-and-repairs) and [waits](../docs/performance-scenarios.md#waits-for-a-change) were measured with the product code of 559960a.

## Before the host journal

6667968, ccde388 (0.2.1) and 2df9499 ran alternately on one idle 32-core AMD EPYC VM, with the same commands, but 10 s for the 200 nodes.
Each run is listed in order. On one machine, 2df9499 was no faster than 0.2.1: it sent less than half the TCP segments, but switched contexts as often, and added the proxy.

| Load | Figure | 6667968 | ccde388 | 2df9499 |
|---|---|---|---|---|
| 16 nodes, 24,000 updates/s | p99, ms | 7.2, 8.6, 8.4 | 7.0, 6.5, 6.4 | 7.6, 8.2, 10.8 |
| | µs per update, `/proc/stat` | 658, 626, 631 | 627, 577, 599 | 579, 583, 586 |
| | µs per update, process clocks | 606, 596, 609 | 584, 555, 565 | 631, 621, 610 |
| | TCP segments per update | 11.3 | 10.3 | 4.4 |
| | Context switches per update | 15.6, 15.8, 15.8 | 15.2, 15.9, 16.4 | 16.9, 16.6, 15.5 |
| | KiB per client | | 1,970, 1,966, 1,960 | 3,002, 3,007, 3,108 |
| 200 nodes, 300,000 offered; two runs of ccde388 | Updates/s | | 246,000, 271,000 | 228,000, 254,000, 244,000 |
| | Failed operations | | 19,197, 0 | 224,488, 0, 0 |
| | Context switches per update | | 0.41, 0.35 | 1.02, 1.08, 1.21 |
| Idle, one replica | Durable update, µs | | 261, 289, 280 | 323, 292, 323 |
| | Read, µs | | 105, 122, 110 | 129, 128, 125 |
| | Durable write of 16 MiB, ms | | 34, 37, 37 | 32, 32, 33 |
| | Read of 16 MiB, ms | | 20, 18, 19 | 11, 11, 12 |
| Idle, three replicas | Durable update, µs | | 481, 468, 445 | 497, 500, 534 |
| | Read, µs | | 106, 104, 106 | 200, 191, 202 |
| | Durable write of 16 MiB, ms | | 65, 71, 66 | 53, 54, 59 |
| | Read of 16 MiB, ms | | 17, 13, 18 | 15, 14, 28 |
| Restart of 1 GiB | First commit, ms | | 548, 413, 449 | 380, 340, 301 |

The two measures of CPU time disagree: `/proc/stat` is 4 to 8% above the process clocks for the earlier releases, and 4 to 8% below them for 2df9499. It samples at timer
ticks, which work that follows timers may avoid; that cause was not confirmed. By the clocks, 2df9499 cost 10% more than 0.2.1.
