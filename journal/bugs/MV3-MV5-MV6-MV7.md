# MV3, MV5, MV6, MV7: three regressions and a remainder of the fixes of MZ11, WX1 and FV5

**Found by** an independent model-run test of those fixes, before their release.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| MV3 | After a pause in which the mount lost a lock, unrelated mappings of unchanged files gave `SIGBUS` at once. | The mount dropped their pages ([MZ11](MZ11.md)), and each read gives `EIO` until a lost lock is released. | A fill compares no fence while the file has the version of the dropped pages. | `test_a_lost_lock_fails_no_page_that_was_cached_before_the_pause` |
| MV5 | `fs check` failed on an idle cluster with a planned node. | That node has no primary, so the check took a snapshot ([WX1](WX1.md)), which a plan forbids. | It needs the counters of only as many nodes as the scan knows. | `test_check_of_an_idle_cluster_ignores_a_planned_node` |
| MV6 | Without a manager, and with a `cluster.toml` from before `add-nodes`, it still missed damage. | It counted only the commits of the file's nodes. | It learns the other nodes from the replicas. | `test_check_counts_the_updates_of_a_node_that_its_cluster_file_lacks` |
| MV7 | A committed publication gave `EIO`, and its repetition `EINVAL`. | Its wait for the mounts ([FV5](FV5.md)) timed out after its allocations were forgotten. | The publication then succeeds. | `APublicationSucceedsIfItsWaitForAMountTimesOut` |

**What remains.** After such a timeout, a mount has the external file's old size until its next poll. Beside updates, `fs check` needs a manager and no planned node, as a backup does.

**Cost.** None.
