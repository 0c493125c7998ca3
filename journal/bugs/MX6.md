# MX6: an ordinary user could write nothing to the file system that this user had created

**Found by** an independent model-run test of the mount.

**How it showed.** `mkdir` gave `EACCES`, and `chmod` gave `EPERM`.

**Cause.** The root directory always belonged to user 0.

**Fix.** It belongs to the effective user and group of the process that formats.

**Cost.** None.

**Test.** `test_the_user_that_formats_can_write`.
