# LZ1: without a proxy, early results delay the failover after a kill (open)

**Found by** an independent model-run test of the fix of [LX1](LX1.md), whose cost it is.

**How it shows.** The first commit after the kill of a primary takes 88 ms in place of 5 ms. With a proxy it takes 9 ms.

**Cause.** The kernel destroys a process's AIO context before it closes the sockets, and waits for RCU grace periods to do so.

**Fix.** Since [LZ2](LZ2.md), only early requests create the context. A second process that shares the address space could take over the wait; it was not built.

**Test.** `test_connections_close_soon_after_a_kill`, an expected failure.
