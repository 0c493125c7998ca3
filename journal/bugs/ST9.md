# ST9: a follower on disk never freed a chunk that was overwritten with zeros

**Found by** an independent model-run test of the storage engine.

**How it showed.** After zeros were written over a 512 MiB node, that follower kept 530 MiB resident.

**Cause.** A chunk of zeros leaves the manifest, and eviction visited only the chunks of the manifest.

**Fix.** Eviction visits every written chunk, and frees an unchanged one that the manifest lacks.

**Cost.** None.

**Test.** `ResourceBoundTest.ImageOnDiskFreesAChunkOfZeros`.
