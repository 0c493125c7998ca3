# APP2: a lock call that gave `EIO` kept the lock

**Found by** an independent model-run test of the clients, before the release of the fix of [MNT9](MNT9.md).

**How it showed.** A process that had locked and unlocked a file got a timeout for its next `lockf`. After the node had resumed, other mounts got `EAGAIN`.

**Cause.** The call goes on after its timeout, and the mount undid its grant only if it was the owner's first.

**Fix.** The mount keeps the ranges that it has reported to each owner. After a grant without a reply, it weakens the owner's locks to those, once none of its other calls is running.

**Cost.** None.

**Test.** `test_a_lock_call_that_times_out_changes_no_lock`.
