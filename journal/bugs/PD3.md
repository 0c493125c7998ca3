# PD3: root's `up` and `down` created files wherever the service user's `cluster.toml` pointed

**Found by** an independent model-run test of deployment and security.

**How it showed.** Both created directories and `commands.lock` in a private directory of root.

**Cause.** The command lock preceded the check of the owner. That check also used a path, which each later step resolved again.

**Fix.** The check precedes the lock. It also registers the directory with `require_directory_owner`, so that `open_path` verifies the owner on each descriptor that it opens there.

**Cost.** None.

**Test.** `test_no_command_of_root_creates_a_file_where_the_cluster_file_points`, `PathsTest.RootOpensNothingInADirectoryThatHasLostItsRequiredOwner`.
