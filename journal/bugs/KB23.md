# KB23: a dead client's locks stayed while any node was down

**Found by** the developer of the file system. An independent model-run test of the mount reproduced it.

**How it showed.** With the unrelated node 1 stopped, the lock of a killed mount on node 0 remained after ten client timeouts.

**Cause.** The expiry changed the fence of every node in one minitransaction.

**Fix.** A client can commit under a lock only with a fence that it has read. That read now adds the node to a set in the client's
record, and the expiry, which compares the record, fences only those nodes. A heartbeat without locks empties the set.

A lock call also waited for the node of its client's record. A client without locks now probes that node for 250 ms, and without an answer
gives its locks a separate record on the node of the file. A record on the node of every lock was rejected on paper: the first use of a node under locks
would need all those records, so one stopped node would stall more clients.

An independent model-run test then found that a cached fence skipped the probe (OWN1), so the probe no longer depends on it. A failed unlock also waited for
every node, because only a repair of the whole client repeated it. It now has a task of its own.

**What remains.** The expiry still waits for the node of the record and for the nodes in the set, which has 120 bits. Let a partition separate
the holder and node 1 from the waiter and the lock's node 0. Node 1 sees the same as if node 0 had merely stopped, and node 0 the same as if the holder had died.
If node 1 takes the holder's write and node 0 grants the lock, the lock excludes nobody. So either the expiry needs node 1, or every write
under a lock needs node 0. The second would turn the outage of a lock's node into one of the whole mount, without any dead client.

The wait for the node of the record is a choice, not a necessity, as above. It also applies to a client that has a lock, at its first use of another node.

So is the wait for an unused node whose id is equal modulo 120, and for node 0, whose group table lists those nodes (`ManyNodesLockTest.AnExpiryNeedsNoUnusedNode`).
The record has room for 168 bits, so an exact set for 200 nodes needs further state records for each client, and a new format.

**Deadlocks.** Two processes that waited for each other did so forever. A mount now follows the waits of its own processes, and gives `EDEADLK` if `/proc` shows
that the call is `F_SETLKW` (`test_a_deadlock_within_one_mount_is_detected`).
For a cycle across mounts, a process that has waited for 200 ms records beside its locks which lock it waits for (`src/fs/lock_waits.h`, `test_mount_deadlocks.py`).
As in Linux, only the first conflicting lock is followed. The waits of a dead mount count until its expiry.

**Cost.** A client's first use of a node under a lock takes an update instead of a read, and does so again after each heartbeat without locks.
A lock call of a client without locks takes one more read, unless the record is on that node.
A lock holder that waits takes five more reads per second.

**Tests.** `LockTest.AnExpiryNeedsOnlyTheNodesThatWereUsedUnderTheLock`, `ManyNodesLockTest`, `UnavailableRecordTest`, `LockRecordTest`, `UnrelatedOutageTest`.
