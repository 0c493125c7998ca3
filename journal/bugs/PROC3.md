# PROC3: on etcd, a repeated restore succeeded, but no node served

**Found by** an independent model-run test of the operator's procedures.

**How it showed.** After a restore, an update and the removal of all data directories, a second restore succeeded. Every node then reported an old data directory.

**Cause.** `check_restore_target` checks the managers' directories, but not etcd, which keeps the first run's persisted LSNs and failure log.

**Fix.** `restore` reads etcd, and refuses a node whose latest failure entry has a higher ballot than its log in the backup. The error names the keys to delete.
Requiring an empty etcd would refuse a host that restores after another has started. A host that cannot read etcd only warns, because replicas' hosts need no access; if no restoring host has any, the nodes wait as before.

**Cost.** One read of etcd per `restore`; an endpoint that does not answer delays it by its timeout.

**Test.** `test_a_repeated_restore_is_refused_or_serves`, `test_a_host_without_access_to_etcd_restores`.
