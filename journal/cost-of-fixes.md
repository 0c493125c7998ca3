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
