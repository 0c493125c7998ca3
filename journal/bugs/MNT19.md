# MNT19: the shared locks of several dead mounts expired one after another

**Found by** an independent model-run test of the mount.

**How it showed.** With four killed holders, a lock was granted after 18.5 s instead of 10 s.

**Cause.** A waiter watched only the first conflicting holder.

**Fix.** It watches all of them.

**Cost.** One read per second for each conflicting client, with the default timeout.

**Test.** `LockTest.SeveralDeadHoldersExpireTogether`.
