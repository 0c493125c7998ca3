# DX9: scattered reads of an empty node left up to 2 GiB of page tables

**Found by** an independent model-run test of storage and memory bounds.

**How it showed.** Reads of 8 bytes from 131,072 chunks of a node of 1 TiB left 513 MiB of page tables.

**Cause.** Reads and compares used the mapping also for chunks that were never written.

**Fix.** On a node of 1 GiB or more, they use a shared range of zeros.

**Cost.** Up to 32 MiB of address space.

**Test.** `MemoryImageTest.ReadOfAnUnwrittenChunkMapsNoPage`.
