# KB23: a dead client's locks stayed while any node was down

**Found by** the developer of the file system. An independent model-run test of the mount reproduced it.

**How it showed.** With the unrelated node 1 stopped, the lock of a killed mount on node 0 remained after ten client timeouts.

**Cause.** The expiry changed the fence of every node in one minitransaction.

**Fix.** A client can commit under a lock only with a fence that it has read. That read now adds the node to a set in the client's
record, and the expiry, which compares the record, fences only those nodes. A heartbeat without locks empties the set.

**What remains.** The expiry still waits for the node of the record and for the nodes in the set, which has 120 bits. Fencing a stopped node later was
rejected: a paused holder's write could commit there when it returns, after another client has the lock. A lock call can also wait for the node of its client's record.

**Deadlocks.** Two processes that waited for each other did so forever. A mount now follows the waits of its own processes, and gives `EDEADLK` if `/proc` shows
that the call is `F_SETLKW` (`test_a_deadlock_within_one_mount_is_detected`).
For a cycle across mounts, a process that has waited for 200 ms records beside its locks which lock it waits for (`src/fs/lock_waits.h`, `test_mount_deadlocks.py`).
As in Linux, only the first conflicting lock is followed. The waits of a dead mount count until its expiry.

**Cost.** A client's first use of a node under a lock takes an update instead of a read, and does so again after each heartbeat without locks.
A lock holder that waits takes five more reads per second.

**Tests.** `LockTest.AnExpiryNeedsOnlyTheNodesThatWereUsedUnderTheLock`, `ManyNodesLockTest`.
