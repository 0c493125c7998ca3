# PLT9: a reused IP address made healthy replicas exit across the cluster

**Found by** an independent model-run test of the package, etcd and monitoring.

**How it showed.** A lost manager's name still resolved to an address that another host had taken. At the next change of leader, 4 to 10 of 15 replicas exited.

**Cause.** A replica took every refusal from a manager's address as final, also that of a process that is no manager of its cluster.

**Fix.** The link to the managers treats a server of another cluster, node, version or user as unreachable, and logs its refusal.

**Cost.** A replica with a wrong `cluster.toml` now waits and logs, where it used to exit.

**Test.** `ReplicasOutlastItAtTheAddressOfTheManager`.
