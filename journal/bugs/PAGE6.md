# PAGE6: a periodic signal hid a deadlock across mounts

**Found by** an independent model-run test of the fixes of the mount's leases.

**How it showed.** With a 100 ms timer in one of two deadlocked processes, neither got `EDEADLK`.

**Cause.** Each signal restarts the request, and the first search ran only after 200 ms.

**Fix.** A call that follows an interrupted wait of its owner within 1 s searches at once, and continues that search's [confirmation](PAGE3.md).

**Cost.** Two more updates per signal, for a waiter that holds another lock.

**Test.** `test_a_deadlock_across_mounts_is_detected`, with timers.
