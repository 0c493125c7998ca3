# MX8: on a sole mount, the `ftruncate` after a failed `fallocate` gave `EINTR`

**Found by** an independent model-run test of the mount.

**How it showed.** A program that did not repeat the call kept nearly all free space in its file.

**Cause.** The mount did not record the size after the steps that had succeeded, so it took that size for another client's.

**Fix.** The error reply publishes the attributes of the last step.

**Cost.** None.

**Test.** `test_a_truncation_undoes_a_failed_allocation_at_once`.
