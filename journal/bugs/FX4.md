# FX4: a paused reader of an open external file got another file's bytes

**Found by** an independent model-run test of the file-system library.

**How it showed.** The reader was paused for 15 s and expired. Its file was replaced and freed, and the blocks were reused. Its close succeeded.

**Cause.** A read of the pool's disk passes no check of the library, and a close succeeded if the hold was gone.

**Fix.** Each `close_inode` of an external file, a nested one too, either releases a hold that is still stored or reads the inode, and fails with `ESTALE` if that was freed. Freeing changes the generation with its first extent.

**Cost.** One read for each nested close of an external file.

**Test.** `PoolFaultTest.EachCloseReportsThatAnExpiryHasFreedTheFile`.
