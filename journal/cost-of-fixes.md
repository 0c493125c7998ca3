# What the fixes of 0.4.0 cost together

`minitx bench fs --clients 64 --duration 5s` ran on a loopback cluster of four nodes, on an otherwise idle 32-core AMD EPYC VM. The two commits alternated three times.
A cell lists each run's durable updates per second.

| Commit | Replicas | 0.3.0 | That commit |
|---|---|---|---|
| 5eeb466 | 3 | 45,717; 44,121; 44,021 | 45,502; 35,094; 45,509 |
| 5eeb466 | 1 | 63,751; 62,018; 62,781 | 47,944; 50,904; 53,153 |
| cc07994 | 3 | 29,778; 41,724; 46,720 | 45,870; 33,156; 45,729 |
| cc07994 | 1 | 63,466; 54,175; 66,951 | 54,169; 52,220; 48,738 |

In the three runs below 36,000, the VM waited 8 to 15 s for its host's CPUs. With one replica, the median falls by 18 to 19%, most likely through the second sync of [KB13](bugs/KB13.md).
Both commits sustained `--rate 10000`. Latency was not recorded. [mount-coherence.md](mount-coherence.md) has the mount's figures.

## Commit 7f627b2

The same method, with 1 GiB nodes. Each cell is the median of three runs, and their range. The mount ran on the cluster with three replicas, and extracted `/usr/include/linux` (792 entries).

| Measurement | 0.3.0 | 7f627b2 |
|---|---|---|
| Updates per second, three replicas | 45,806 (45,571 to 47,032) | 42,555 (39,341 to 43,131) |
| Updates per second, one replica | 65,252 (56,675 to 67,924) | 41,985 (41,198 to 42,093) |
| p99 in µs at `--rate 10000`, three replicas | 1,967 (1,855 to 2,207) | 2,175 (1,967 to 2,239) |
| p99 in µs at `--rate 10000`, one replica | 1,343 (1,231 to 1,535) | 2,079 (2,031 to 2,303) |
| `tar x`, seconds | 3.73 (3.70 to 4.13) | 5.29 (4.72 to 5.41) |
| `ls -lR`, seconds | 2.63 (2.62 to 3.36) | 2.64 (2.58 to 3.00) |
| 500 writes of 4 KiB, seconds | 0.22 (0.20 to 0.27) | 0.35 (0.34 to 0.36) |

With one replica, the further loss probably comes from the separate confirmation of [ADM3](bugs/ADM3.md). The 7% with three replicas were not attributed to a fix.

## Commit 9650828

The same method.

| Measurement | 0.3.0 | 9650828 |
|---|---|---|
| Updates per second, three replicas | 40,513 (38,986 to 40,653) | 37,674 (37,197 to 40,659) |
| Updates per second, one replica | 59,895 (54,975 to 63,330) | 38,118 (37,337 to 39,566) |
| p99 in µs at `--rate 10000`, three replicas | 2,111 (1,999 to 2,431) | 2,303 (2,239 to 2,399) |
| p99 in µs at `--rate 10000`, one replica | 1,583 (1,295 to 1,871) | 2,463 (2,335 to 2,751) |
| `tar x`, seconds | 3.88 (3.80 to 4.30) | 5.21 (5.13 to 5.22) |
| `ls -lR`, seconds | 1.95 (1.88 to 2.01) | 2.03 (1.97 to 2.04) |
| 500 writes of 4 KiB, seconds | 0.21 (0.21 to 0.22) | 0.33 (0.32 to 0.34) |

## Commit 39dd193

The same method, with 64 MiB nodes. A rate is the mean of the first three seconds after the warm-up.

| Measurement | 0.3.0 | 39dd193 |
|---|---|---|
| Updates per second, three replicas | 40,618 (38,608 to 40,741) | 37,377 (36,342 to 38,881) |
| Updates per second, one replica | 61,047 (56,760 to 61,912) | 38,495 (38,424 to 38,545) |
| `tar x`, seconds | 4.74 (4.68 to 4.92) | 5.70 (5.41 to 6.35) |
| `ls -lR`, seconds | 2.44 (2.29 to 2.44) | 2.31 (2.27 to 2.43) |

## Costs of 0.4.0 that were not measured

This is the list at that release. [mount-coherence.md](mount-coherence.md) and [CL2](bugs/CL2.md) have two more measured costs.

- A node whose replicas have all restarted waits without a timeout for every absent node and manager that could expose old disks. One dead host after a power failure therefore stops every node until `replace` or `force-recovery`. 0.3.0 waited for 2 s.
- An update of a file waits up to `--client-timeout` (10 s) for a dead mount that had it open.
- A process that waits for the writeback of a mapping cannot be killed meanwhile.
- After a forced recovery, an update in flight can have an unknown outcome, and a witness that returns later no longer stops the node. If a loss was known, early multi-node updates can stay incomplete; their sessions get a data-loss error in place of a rollback notice.
- A hand-over starts one round trip and one sync of the managers later. During a copy, a primary keeps a stalled disk for 5.5 s.
- A follower without space for a second checkpoint erases its old data, and counts as a lost disk until its copy ends. Updates wait for the checkpoint of a lagging follower that their quorum needs.
- With a `primary_timeout` above 2 s, processes leave another host's hung proxy only after half of it.
- A node refuses large results while it keeps 128 MiB of them, which after the death of clients lasts until `client_expiry`.
- Early requests have durable latency on a slow disk, and beside an update of over 4 MiB. Commands with `--ack early` end as late as durable ones.
- While a node retains over 16 MiB, its silent primary is detected up to 560 ms later. Open votes above 5 MiB delay that by 20 ms per MiB, up to 3 s.
- In a contended multi-node loop, a failed compare takes one more round trip if its node has allocate items.
- Updates pause once for the disk when 5 MiB are unpersisted. The retry of a multi-node minitransaction of 64 KiB or more takes one more round trip, or two on a slow link.
- `max_buffer_bytes` no longer includes a primary's 16 MiB and one batch per follower.
- A graceful stop waits for a lagging follower, and up to 750 ms for one that has just crashed. A manager's election needs one more sync.
- A forced recovery revokes all updates in flight, and uses 4,097 of the node's ballots.
- `fork` waits for a client's running name lookups, and loading the library turns off OpenSSL's cleanup at exit.

## 0.5.0

Proofs for omitted points, replica watermarks and the inodes' update counts are on or near the commit path. 900511b and 4ee2d76 alternated seven times on a 32-core VM that ran nothing else,
with `measure_scale.py --nodes 16 --replicas 3 --node-size 256MiB --clients 320 --duration 5s`. A cell is the median and the range. The changes were not measured separately here;
[proven-watermarks](proven-watermarks.md) and [filesystem-update-counts](filesystem-update-counts.md) have their counts.

| Load | 0.4.0 | 0.5.0 |
|---|---|---|
| 24,000 updates/s: p99, ms | 9.1 (7.9-61) | 8.7 (7.6-29) |
| The same: the machine's CPU time per update, µs | 597 (512-609) | 605 (465-616) |
| `--depth 8 --read-ratio 4`: updates/s | 89,000 (31,000-93,000) | 80,000 (72,000-91,000) |

The open loop is unchanged. The closed loop may be 10% slower. Its ranges overlap, but the two slow runs of 0.4.0 were those in which the VM waited about 100 core-seconds for its host.
Without such waits, 0.4.0 gave 84,000 to 93,000 in five runs. 0.5.0 gave 80,000 to 91,000 in four, and 72,000 in two, which had a quarter more server CPU time per update.
Three earlier rounds, with fa927d2 and more waits on its side, gave 62,000 to 95,000 against 50,000 to 58,000. The cause is not known.

## 0.6.0

0.5.0 (4854350f) and 0d049e09 alternated three times on one otherwise idle 32-core AMD EPYC VM, with
`measure_scale.py --nodes 16 --replicas 3 --node-size 256MiB --clients 320 --duration 5s`. A cell is the median and the range.
The VM waited 51 to 98 core-seconds for its host in the runs of 0.5.0, and 15 to 41 in the others, so the first row shows no gain.

| Load | 0.5.0 | 0d049e09 |
|---|---|---|
| `--rate 48000`: p99, ms | 40 (13-90) | 8.4 (7.7-9.3) |
| The same: the machine's CPU time per update, µs | 257 (239-258) | 240 (230-244) |
| `--depth 8 --read-ratio 4`: updates/s | 84,000 (82,000-85,000) | 80,000 (76,000-89,000) |
| `--rate 48000 --ack early`: p50, ms | 4.8 (4.4-5.8) | 36 (35-44) |
| The same: p99, ms | 17 (11-85) | 135 (106-174) |
| The same: the machine's CPU time per update, µs | 281 (259-283) | 425 (425-432) |

Durable updates cost the same within the ranges. **Early updates are much slower at that rate (EARLY9).** 04e39d27 still had a p99 of 6.8 to 7.6 ms there.
The cause was not measured. The likeliest is that an early result now waits until a majority has submitted its record to the kernel.
`up` of a new cluster took 2.9 s in place of 0.6 s with 04e39d27, for the poll of the clients.
