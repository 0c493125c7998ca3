# MNT4: two mounts held one exclusive lock

**Found by** an independent model-run test of the mount.

**How it showed.** A job with a lock was killed while it wrote to a stopped node. The restarted job got the lock at once. After
the node had returned, another mount got it too.

**Cause.** The unlock of a killed process waits for the outcome of its updates. The mount gave the library the kernel's owner id,
which `fuse_lock_owner_id` derives from an address. The next process reused the address, so the delayed unlock removed its lock.

**Fix.** An owner gets a new id at its first lock on a file, and loses it at the close. The restarted job is thus another owner,
and waits for the unlock.

**Cost.** None.

**Test.** `test_the_delayed_unlock_of_a_killed_process_keeps_a_later_lock`.
