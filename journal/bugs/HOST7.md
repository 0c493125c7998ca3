# HOST7: servers in a user namespace admitted every unmapped user

**Found by** an independent model-run test of the fixes for local users, root's commands and the proxy.

**How it showed.** With root's `cluster.toml`, any local user could write and enlarge.

**Cause.** The namespace shows both the file's owner and the peer as user 65534.

**Fix.** That id is trusted only in a namespace that maps every user.

**Cost.** [FORCE4](FORCE4.md).

**Test.** `test_servers_in_a_user_namespace_admit_no_unmapped_user`.
