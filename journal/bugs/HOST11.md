# HOST11: root's `bench fs --journal` and `fs mount` followed another user's links

**Found by** an independent model-run test of the fixes for local users, root's commands and the proxy.

**How it showed.** They overwrote a file of root, and mounted over a directory of root.

**Cause.** The fix of [PLT3](PLT3.md) missed these two paths.

**Fix.** The journal is opened under that rule. The mount point is opened under it, and the mount, the unmount and the watchdog use that descriptor.

**Failed attempt.** Release 0.5.0 checked the path, and libfuse resolved it again. An independent model-run test of deployment and security replaced the mount point
while the command waited for a node, and the file system covered a directory of root.

**Cost.** None.

**Test.** `test_root_writes_no_journal_through_a_link_of_another_user`, `test_root_mounts_nothing_through_a_link_of_another_user`, `test_root_mounts_on_the_directory_that_it_has_checked`.
