# FX11: queued opens each took a full timeout, and blocked opens on serving nodes

**Found by** an independent model-run test of the file-system library.

**How it showed.** With a timeout of 2 s, the twelfth open on a paused node took 25 s, and so did an open on a serving node. Lock calls on one inode queued in the same way.

**Cause.** Each waiter for a mutex took its deadline afterwards, and one mutex covered the creation of the client's record on any node.

**Fix.** Opens, closes and lock calls take their deadline first, and pass it to every step. The mutexes are first in, first out, so each holder ends before its waiters' deadlines, apart from its wait for an outcome.
A registration waits 250 ms for another one, and then proceeds on its own node; the later of two records is removed.

**Cost.** Concurrent first opens poll for the registration every millisecond.

**Test.** `OutageTest`.
