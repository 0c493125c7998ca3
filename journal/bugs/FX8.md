# FX8: `create` succeeded in a removed pool

**Found by** an independent model-run test of the file-system library.

**How it showed.** A client that had cached a pool created a file in it after its removal. `reserve_entries` likewise succeeded on a removed directory.

**Cause.** Both answered from the cache without a compare.

**Fix.** The creation compares the generation of the pool, and `reserve_entries` that of the directory.

**Cost.** The creation of an external file has the node of the pool's inode as a participant. `reserve_entries` takes one more exchange.

**Test.** `PoolFaultTest.ACachedPoolOrDirectoryIsValidated`.
