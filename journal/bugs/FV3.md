# FV3: a write did not await a mount that replaced its client record

**Found by** an independent model-run test of the mount.

**How it showed.** The node of a mount's record was paused for 8.5 s, and that mount opened a file. Another mount's writes on a healthy node then returned, and `sendfile` on the first gave the old bytes for up to 1 s.

**Cause.** A writer awaited the nonces of the records that had holds at its commit. The new record had another nonce, so the wait ended when the old hold was removed.

**Fix.** The records of one client share the upper 44 bits of their nonces, and a writer awaits those.

**Rejected.** Awaiting every new holder when an awaited one disappears. Short opens of many mounts could then prolong each write.

**Cost.** Two of 4,000 clients share those bits with a probability of 5 in 10 million. One's acknowledgment would then count for both on a file that both have open.

**Test.** `OverdueRecordTest.AWriteStillAwaitsAMountThatHasReplacedItsRecord`.
