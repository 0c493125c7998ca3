# WX1: beside clients, `fs check` called a damaged file system consistent

**Found by** a review of the manual.

**How it showed.** A file's link count was one too high, and a mount repeatedly linked and unlinked it. In each of three series, one of the first checks exited with 0.

**Cause.** The first scan is no snapshot, and only a problem made the check take one. The scan read the count before a link, and the entries after it.

**Fix.** The result of a scan counts only if each node's primary has the same ballot, and the same numbers of commits and undone commits, before and after it.

| Option | Result |
|---|---|
| Compare the LSNs | Failed: each node logs the arrival of the check's own client. |
| Compare two scans | Not built. An update and its reverse between two reads leave the same bytes. |
| Always take a snapshot | Not built. An idle cluster would need 8 times the temporary space. |

**Cost.** Two queries of the status, so a check without `--offline` now always needs the cluster credential. Any commit during the scan causes a snapshot, also a mount's heartbeat.

**Tests.** `test_a_racing_link_hides_no_wrong_link_count`, `test_check_of_an_idle_cluster_needs_no_snapshot`.
