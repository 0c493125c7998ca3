# KB20: a directory gave `ENOSPC` while `df` showed 90% free

**Found by** the developer of the file system. An independent model-run test of the mount reproduced it.

**How it showed.** On nodes of 8 MiB, a directory refused its 8,193rd entry, and even a rename.

**Cause.** A directory's records had to be in the cell table of its own node, which `df` does not count.

**Fix.** Further records go to overflow blocks in the directory's block map. Those can be on any node, `df` counts them, and `rmdir`
frees them. The code and the tests come from the unreleased commit 3736378, without its exact `df`, which needs a new kind of read in the node.

| Rejected on paper | Why |
|---|---|
| Cells on another node | A slot has too few spare bits for the address. |
| Report the cells in `df -i` | One full node would make the whole file system look full, or would not show. |

**Cost.** The file system's format version is 3. An insertion into an overflow block takes one more read.

**Tests.** `OverflowTest`, `OneNodeOverflowTest`.
