# FX6: a truncation reported "did not commit" after it had removed 32 MiB

**Found by** an independent model-run test of the file-system library.

**How it showed.** With a stopped node that had the first block of a 40 MiB file, `truncate` gave `ETIMEDOUT`, and the file had shrunk to 8 MiB.

**Cause.** An operation of several minitransactions returned the error of a later one unchanged.

**Fix.** Once a step has committed, truncations, `free_blocks`, `free_extents` and `free_abandoned_extents` give `EIO` for every error but `EINPROGRESS` and `ESTALE`, and `remove_pool` for a timeout.
A truncation that expects a data version had also failed at its own second step; it now expects the version that the previous step left.

**Cost.** None.

**Test.** `PartialChangeTest`.
