# FV4: a lock wait that had ended in an outage caused a false `EDEADLK`

**Found by** an independent model-run test of the mount.

**How it showed.** A signal ended a process's `F_SETLKW` on a paused node. The owner of that lock then waited for a lock of the first process on a healthy node, and got `EDEADLK`.

**Cause.** The wait counted until the library's call returned, which takes until the node answers.

**Fix.** A wait counts, and is stored for the other mounts, only while its request has no reply.

**Cost.** None.

**Test.** `AWaitThatHasEndedInAnOutageIsNoPartOfADeadlock`.
