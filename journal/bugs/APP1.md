# APP1: a write under a lock committed after the unlock, over the next holder's synced write

**Found by** an independent model-run test of the clients.

**How it showed.** A mount that was cut off from one node got `EIO` for a write, released its lock and stopped. When the partition ended, its kernel
retransmitted the write, which committed.

**Cause.** An unlock waited for an update only until the library gave up on its outcome. Only an expiry changed the fence that the update compares.

**Fix.** The client remembers the fences of such updates, and changes them before it releases a lock or its record. If it stops first, its record stays, and the expiry does so.

**Cost.** After such an update, the client's locks stay until that node returns.

**Tests.** `DelayedWriteTest`.
