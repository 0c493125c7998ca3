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

6667968, ccde388 (0.2.1) and 2df9499 ran alternately on one idle 32-core AMD EPYC VM, with the commands of [docs/performance.md](../docs/performance.md#one-machine).
Each run is listed in order. On one machine, 0.3.0 is no faster than 0.2.1: it sends less than half the TCP segments, but switches contexts as often, and adds the proxy.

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

The two measures of CPU time disagree: `/proc/stat` is 4 to 8% above the process clocks for the earlier releases, and 4 to 8% below them for 0.3.0. It samples at timer
ticks, which work that follows timers may avoid; that cause was not confirmed. By the clocks, 0.3.0 costs 10% more than 0.2.1.

## Release 0.5.0

16 nodes of three replicas, 320 clients and 24,000 updates/s on idle 32-core VMs. 007c1c6d ran alternately with 6667968 on one VM, and with 900511b on another.
The CPU times are those that `bench fs` reports.

| Build | p99, ms | Servers, µs per update | Clients, µs per update |
|---|---|---|---|
| 6667968 | 7.2, 7.9, 7.2 | 408, 398, 401 | 185, 192, 187 |
| 007c1c6d | 6.0, 5.8, 5.8 | 173, 166, 170 | 163, 152, 159 |
| 900511b (0.4.0) | 7.3, 8.6, 8.3 | 465, 468, 476 | 171, 195, 190 |
| 007c1c6d | 5.9, 6.3, 6.1 | 171, 176, 165 | 161, 172, 158 |
