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
