# PD8: any local user could block each edit of `cluster.toml`

**Found by** an independent model-run test of deployment and security.

**How it showed.** While another user held `flock` on the file's directory, `replace` failed after the managers had stored its change.

**Cause.** An edit locked the directory, which every user can open.

**Fix.** `EditLock` locks `cluster.toml.lock`, of mode 0600, and removes it afterwards.

**Cost.** A command that is killed during its edit leaves that file; see [SW6](SW6.md).

**Test.** `test_another_user_cannot_block_an_edit_of_the_cluster_file`.
