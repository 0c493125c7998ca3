# DX5: under writes of mostly zero blocks, a follower on disk held its whole image in memory

**Found by** an independent model-run test of the storage and its limits.

**How it showed.** It peaked at 412 to 511 MiB for a node of 512 MiB, against 90 MiB for random bytes.

**Cause.** Only the start of a checkpoint counted written bytes. Its pace and the limit counted log bytes, which the packing of zeros made 30 times fewer.

**Fix.** The pace and the limit take the larger of the two.

**Cost.** Such writes now wait for the checkpoint, like any others of their size.

**Test.** `ResourceBoundTest.LargeWritesOfSmallRecordsWaitForTheCheckpoint`.
