# HOST12: the owner of `cluster.toml` chose where root's commands write

**Found by** an independent model-run test of the fixes for local users, root's commands and the proxy.

**How it showed.** With `data_directory` set to a directory of root, root's `format` wrote files there, and changed the directory's mode.

**Cause.** The package gives `cluster.toml` to the service user, and root's commands trusted it.

**Fix.** With another user's file, root formats, restores and starts a server only if that user owns the nearest existing parent of its data directory. `format` no longer changes the mode.

**Cost.** A user's own `init` with a data root of root, followed by `sudo minitx up`, is refused until the two have one owner.

**Test.** `test_owner_of_the_cluster_file_cannot_make_root_write_elsewhere`.
