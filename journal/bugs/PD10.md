# PD10: root's `down` signaled any process whose lock file the service user's `cluster.toml` named

**Found by** an independent model-run test of deployment and security.

**How it showed.** A process of root that was no server got `SIGTERM`.

**Cause.** `down` checked no owner, and took each lock of a whole file for that of a release up to 0.3.0.

**Fix.** `open_process` precedes each signal to a server, also in `bench hot`. It requires that the owner of `cluster.toml` owns the process or its directory. The proxy has the same rule, for the directory of its log. A lock of a whole file counts only for a process named `minitx`.

**Cost.** None.

**Test.** `test_down_signals_no_other_program`, `test_a_cluster_file_of_another_user_stops_no_server_of_root`, `test_a_cluster_file_of_another_user_stops_no_proxy_of_root`.
