# HOST5: root read a secret through the service user's link

**Found by** an independent model-run test of the fixes for local users, root's commands and the proxy.

**How it showed.** With `etcd_user` linked to a file of root, root's manager sent that file to an endpoint of the service user's choice.

**Cause.** The fix of [PLT3](PLT3.md) covered only writes.

**Fix.** Credential files are opened under the same rule, and checked and read through that descriptor.

**Cost.** None.

**Test.** `test_root_reads_no_secret_through_a_link_of_another_user`.
