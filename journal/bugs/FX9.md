# FX9: `set_xattr` gave `ENOSPC` with 1,300 free cells

**Found by** an independent model-run test of the file-system library.

**How it showed.** On a node whose cells were 84% full, a value of 400 bytes failed and one of 600 bytes succeeded.

**Cause.** An inline value needs up to 8 adjacent cells, and had no alternative.

**Fix.** Without such a run the value goes to a block, whose record takes one cell. Attributes of more than 24 KiB still need 2 to 7 adjacent cells for their block addresses.

**Cost.** A block for each such inode.

**Test.** `XattrTest.AValueNeedsNoAdjacentCells`.
