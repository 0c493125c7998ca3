# MZ1: the fix of FZ2 gave `ESTALE` to callers outside the mount's PID namespace

**Found by** an independent model-run test of the fix of [FZ2](FZ2.md), before its release.

**How it showed.** 14 to 17% of the racing replacements of a file in a sticky directory failed, and 0.6% of racing `rmdir` calls.

**Cause.** Any two different results of a name's lookups refused the request, and the kernel repeats a call only once.

**Fix.** Nodes that the kernel has forgotten do not count. Several files refuse nothing: the sticky bit then permits only the caller's own file.

**Cost.** None.

**Test.** `RevalidationTest.TheOwnerRemovesAReplacedFileFromAStickyDirectory` and `AForgottenDirectoryCausesNoRepetition`.
