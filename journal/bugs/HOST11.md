# HOST11: root's `bench fs --journal` and `fs mount` followed another user's links

**Found by** an independent model-run test of the fixes for local users, root's commands and the proxy.

**How it showed.** They overwrote a file of root, and mounted over a directory of root.

**Cause.** The fix of [PLT3](PLT3.md) missed these two paths.

**Fix.** The journal is opened under that rule. The mount point is checked under it, but libfuse then mounts by path, so the owner of a parent directory can still race the check.

**Cost.** None.

**Test.** `test_root_writes_no_journal_through_a_link_of_another_user`, `test_root_mounts_nothing_through_a_link_of_another_user`.
