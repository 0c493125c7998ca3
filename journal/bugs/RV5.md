# RV5: while no manager leads, the clients' handshakes can stall the commits

**Found by** an independent model-run test of the fix of [WIT7](WIT7.md), of which it is a cost.

**How it shows.** 10 nodes of three replicas with TLS, and 512 clients, ran on three cores of a busy machine. After a kill of the only manager, commits fell from 506 to 39-78 per second, and 21 updates timed out. The sums stayed right. That is one run, observed for 20 s.

**Cause.** Each client opens its parallel witness connections at the same instant, here 15,000 in all. The handshakes run on the threads that serve updates, and one that takes over 2 s is closed and repeated.

**Open.** Nothing was built. A backoff or a random delay lengthens the time that a restart must wait for a client by as much. Keeping an attempt whose TCP connection is established would not, but a `Connection` does not report that state.
Without the parallel connections, a reverted node can serve old bytes, which is worse.

**Test.** `OutageOfTheManagerDelaysNoUpdateOfABusyNode`, an expected failure. It shows the first burst of handshakes, and not their repetition.
