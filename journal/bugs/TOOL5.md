# TOOL5: `down` stopped another cluster on the same data root

**Found by** an independent model-run test of the operator's tools.

**How it showed.** `down` with the file of a restore target stopped the production cluster. After a new disk was mounted on the data root, `down` stopped nothing and exited with 0.

**Cause.** A process was identified only by the path of its lock file.

**Fix.** The length of the locked range encodes the cluster id. `down` fails if a process has no lock file and its address has a listener.

**Cost.** None.

**Test.** `test_down_leaves_another_cluster_on_the_same_data_root`, `test_down_fails_if_a_process_without_its_lock_file_runs`.
