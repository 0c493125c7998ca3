# HOST12: the owner of `cluster.toml` chooses where root's commands write (open)

**Found by** an independent model-run test of the fixes for local users, root's commands and the proxy.

**How it showed.** With `data_directory` set to a directory of root, root's `format` wrote files there, and changed the directory's mode.

**Cause.** The package gives `cluster.toml` to the service user, and root's commands trust it.

**Fix.** `format` no longer changes the mode. The rest is open, and no fix was tried. Refusing paths that the file's owner cannot write would also refuse a user's own `init` followed by `sudo minitx up`.

**Cost.** None.

**Test.** `test_owner_of_the_cluster_file_cannot_make_root_write_elsewhere`.
