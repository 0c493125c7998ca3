# KILL3: a killed process waits for one timeout per changed page or file

**Found by** an independent model-run check of the fix of [LAST1](LAST1.md), which caused it.

**How it showed.** With 10 pages and `--timeout 5s`, a process that was killed in `mmap` exited after 50 s. With 8 mapped files and 3 s, its exit took 24 s (OPEN3).

**Cause.** The kernel writes those pages back one at a time, and each has its own timeout.

**Fix.** None.

**Failed attempt (OPEN1).** Once a file had a writeback that had timed out, those that a killed process started gave `EIO` at once. That ended the wait, but a further check
showed LAST1's lost write again, so it was undone.

**Test.** `test_a_killed_process_waits_for_one_timeout_of_its_writebacks`, an expected failure.

**Outcome.** A writable shared mapping now fails with `ENODEV`, so no writeback exists. See [mount-without-dirty-pages.md](../mount-without-dirty-pages.md).
