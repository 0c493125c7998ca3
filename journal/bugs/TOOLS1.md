# TOOLS1: six faults of the operator's tools (one open)

**Found by** an independent model-run test of the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A power loss during a salvage on one machine left a complete backup, and old servers that could start. | `backup.json` preceded the tombstones. | It follows them. | `test_killed_salvage_leaves_no_backup_without_tombstones` |
| A repeated `replace --host` did not start the replicas that the interrupted one had moved. | They no longer matched the host. | **Open.** It started the replicas on the hosts of `--with` that have a default directory and no lock file. A failed disk looks the same, so its replacement was refused (SV1), and that was undone. | `test_repeated_replace_starts_the_replicas_that_have_moved` expects the failure. |
| `status` advised `salvage` for an unformatted planned node. | Its wait was `lost_copies`. | It is `not_joined`, with the advice to format it. | `test_status_advises_no_salvage_for_an_unformatted_planned_node` |
| `replace --data-directory` with a trailing slash put the log and the lock file inside the directory. | Their paths are the directory's with a suffix. | The path is normalized. | `test_data_directory_of_replace_may_end_with_a_slash` |
| `release --to` accepted the proxy's port. | No check. | `release` refuses it. With `--source-gone` it reads no `cluster.toml`, so `replace` refuses it too. | `test_sole_replica_does_not_move_to_the_port_of_the_proxy` |
| Purging the package left `__pycache__`. | Python writes it after the installation. | `prerm` removes it. | `test_package_removes_the_bytecode_of_its_python_client` |

**Cost.** None.
