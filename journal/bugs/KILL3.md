# KILL3: a killed process waited for one timeout per changed page

**Found by** an independent model-run check of the fix of [LAST1](LAST1.md), which caused it.

**How it showed.** With 10 pages and `--timeout 5s`, a process that was killed in `mmap` exited after 50 s.

**Cause.** The kernel writes those pages back one at a time, and each had its own timeout.

**Fix.** While a file has a writeback that has timed out, those that a killed process starts give `EIO` at once. They are still stored.

**Cost.** None.

**Test.** `test_a_killed_process_waits_for_one_timeout_of_its_writebacks`.
