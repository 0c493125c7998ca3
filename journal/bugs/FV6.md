# FV6: a client's own pending writes blocked its heartbeats

**Found by** an independent model-run test of the clients and the mount.

**How it showed.** With syncs of 50 ms, a library client started 300 writes of 4 MiB. It expired after 10 s, and lost its lock and a removed open file. So did one whose 40 writes waited for a lock in doubt.

**Cause.** A heartbeat waited behind the client's earlier requests, in the client and in the node, while the watcher's requests passed.

**Fix.** A channel has at most 16 MiB of data in flight to a node. Further minitransactions with 2 KiB or more wait in the library, and smaller ones pass them.
A mount's updates are exempt, because each attempt ends after 1 s.

**What remains.** A node that needs over 8 s for 16 MiB. Reads, and the requests of other users of the same `Client`, are not counted.

**Cost.** None was measurable: those 300 writes took 5.9 and 6.8 s on a fast disk, against 6.9 and 7.6 s, at a load average of 150. 16 MiB that wait for a lock or for another node now delay the client's other writes to their node.

**Test.** `WriteBacklogTest.AHeartbeatWaitsBehindLittleData`.
