# API3: a refused `flock` waiter released the lock that another waiter had just got

**Found by** an independent model-run test of the clients.

**How it showed.** Two threads waited on one descriptor. Another mount changed the file under about 30 of 600 granted shared locks.

**Cause.** A refused waiter drops its owner's whole-file lock, so that two conversions cannot wait for each other. That was a separate call, which
could run after the other waiter's grant.

**Fix.** The attempt and the unlock run under one guard.

**Cost.** None.

**Test.** `ConcurrencyTest.ARefusedWaiterKeepsTheLockOfAnotherWaiterOfItsOwner`.
