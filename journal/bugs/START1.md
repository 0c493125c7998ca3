# START1: many nodes per core do not start with TLS (open)

**Symptom.** 1,000 nodes of three replicas with three managers and TLS do not serve within 100 s on 8 cores of one machine.

The first guess was a stalled disk. With the data in tmpfs the start failed too, for two reasons.

**First cause, fixed.** A `WorkerPool` starts a thread whenever none is idle, and kept each for good. Without CPU time no worker is idle, so each replica had about 8.
The 3,000 replicas used up the machine's 32,768 process ids. `fork` then failed for every program, and 190 replicas exited, because a write through io_uring got `ECANCELED`.
Idle workers now exit after 500 ms.

**Second cause, open.** The other runs had 125 nodes on one core, which other jobs used too. One run each:

| Version | Threads per process | Result |
|---|---|---|
| Before, TLS | 8.9 | No election within 90 s |
| Idle workers exit, TLS | 4.0 | 185 elections; 18 nodes had a primary at the end |
| Idle workers exit, no TLS | 3.0 | Serves after 21 s, with 143 elections |

In a profile from 35 to 43 s after the start, OpenSSL took 42% of the core, and 15% of the core was OpenSSL on the handshake threads. The handshakes of one start need only a few seconds, so they repeat.
No process got over 0.42% of the core, the leading manager included. That suffices for a few handshakes per second, and 375 replicas each give up after `manager_timeout`, 2 s.
A report that the manager is alive would extend that timeout, but it comes from the proxy, which got 0.3%. Which connections repeat most was not counted.

A second wrong guess was that the servers leave their starved proxy for direct connections. A test of that passed: the servers of one host never connect through it.

**Not tried.** A higher scheduling weight for the managers and the proxy; a timeout that does not run while the peer's kernel has accepted the connection.
The start of 1,000 nodes was not repeated after the first fix.

**Tests.** `WorkerPoolTest.IdleThreadsExitExceptOneAndStartAgain`. `ReplicasRegisterOnceWithAManagerThatLacksCpuTime` expects the repeated connections; the simulation has no TLS and no shared core.

## A write without a free process id

**Found by** an independent model-run test of suspected losses. A replica exited with `Operation canceled` at its first write through io_uring, because the kernel cancels a request if it cannot start the ring's first worker.

**Fix.** That write is repeated through the worker pool, like an interrupted one. It costs nothing. The slow start above stays open.

**Test.** `test_replica_writes_without_a_free_process_id`.
