# HOST4: root could not reach a loopback cluster that it had initialized for the service user

**Found by** an independent model-run test of the fixes for local users, root's commands and the proxy.

**How it showed.** `status` reported every process as down.

**Cause.** Since the fix of [KB10](KB10.md), root trusts only itself and the owner of `cluster.toml`, which was root too.

**Fix.** A new `cluster.toml` gets the owner of its directory.

**Cost.** None.

**Test.** `test_root_reaches_the_servers_of_a_cluster_that_it_has_initialized`.
