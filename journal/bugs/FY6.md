# FY6: beside another mount's truncations, `sendfile` copied zeros that the file never had

**Found by** an independent model-run test of the clients and the mount.

**How it showed.** 2 to 3% of the copies of a log had zeros from an earlier end of the file to the end of that page.

**Cause.** A lower size inside a cached page makes the kernel zero the rest of that page, even while a pipe holds it. A fill beyond the end lowered the size before the last page was dropped.

**Fix.** Such a fill lowers the size only to its own offset. A fill across a size that the kernel is yet to get ends there. The size grows only after each running fetch has finished.

**Failed attempt.** Without that last rule, 1 of 66,000 copies still had zeros at a load average of 150. A fetch sets the size first, and can zero the page after a raise and a new fill.

**What remains.** 2 of 220,000 copies still had zeros at that load. Its cause is unknown.

**Cost.** A correction of the size can take up to three rounds of 20 ms.

**Test.** `test_sendfile_beside_truncations_of_another_mount_returns_no_zeros`, `KernelCacheTest.AFillBeyondTheEndDropsTheLastPageBeforeTheKernelZeroesIt`, `KernelCacheTest.ARaiseWaitsForTheFetchThatHasLoweredTheSize`.

**Later.** [FZ6](FZ6.md) fixed two possible causes: a discarded fetch counted as applied, and a fill restored an earlier size. With those and the [change notices](../mount-change-notices.md), no run has shown it, at load averages of 60 to 150:

| Truncations | Copies with an open each | Copies that share an open | With zeros |
|---|---|---|---|
| To 0, by one or two mounts | 303,000 | 2,108,000 | 0 |
| To the middle of a page, beside a loop of `stat` | 78,000 | 801,000 | 0 |

The bug stays open, because the source shows one more possible cause. A lookup can give the kernel the lower size before the mount's own fetch does. If its thread then stalls before `truncate_pagecache`, no raise waits for it.
