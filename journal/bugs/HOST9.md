# HOST9: root without `CAP_CHOWN` could not start a cluster in another user's directory

**Found by** an independent model-run test of the fixes for local users, root's commands and the proxy.

**How it showed.** `up` failed with "Operation not permitted".

**Cause.** The fix of [PLT5](PLT5.md) took a failed change of owner for a failed open.

**Fix.** Such a file stays root's.

**Cost.** None.

**Test.** `test_root_without_the_capability_to_change_owners_starts_a_cluster`.
