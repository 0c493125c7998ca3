# NEXT2: a caller with `CAP_FOWNER` outside the mount's PID namespace cannot set times

**Found by** an independent model-run check of the fix of [CALL2](CALL2.md), which caused it. `chmod` had the fault before, since [MNT3](MNT3.md).

**How it showed.** After another mount's `chmod`, `touch -d` by such a user gave `EPERM`.

**Cause.** The mount then repeats the kernel's permission check. A request has no capabilities, and this one has no thread id to read them from, so only root counts as capable.

**Fix.** None. The request equals that of a former owner, which must be refused.

**Test.** `test_an_untraced_caller_with_cap_fowner_can_set_the_times`, an expected failure.

**Outcome.** The kernel reloads changed permissions and makes the check itself. The mount reads no credentials. See [mount-without-dirty-pages.md](../mount-without-dirty-pages.md).
