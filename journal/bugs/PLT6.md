# PLT6: the exporter never learned of added managers

**Found by** an independent model-run test of the package, etcd and monitoring.

**How it showed.** After `add-managers` and a restart of the first manager, the alert for a missing leader fired on a healthy cluster.

**Cause.** The exporter read `cluster.toml` only at its start.

**Fix.** It takes the list of managers from the file at each poll.

**Cost.** One parse of the file per poll, at most five a second.

**Test.** `test_exporter_reports_added_managers`.
