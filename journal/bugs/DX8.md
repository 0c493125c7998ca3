# DX8: an update with many items that did not commit left its pages resident

**Found by** an independent model-run test of storage and memory bounds.

**How it showed.** 256 failed updates of 512 writes each left 512 MiB on the primary.

**Cause.** The `PagePopulator` touches the pages before the update runs, and nothing freed them.

**Fix.** When such a request ends without a commit, for any reason, the node frees those of its pages that were never written, in slices. It populates no others meanwhile.

**Cost.** One system call per page, and new page faults for a retry. The page tables stay, which is up to 1/512 of the node.

**Test.** `RequestMemoryTest.UpdateThatDoesNotCommitReleasesItsPopulatedPages`, `MemoryImageTest.ReleaseFreesOnlyUnwrittenPages`.
