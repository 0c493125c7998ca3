# OZ7: `cutover` could not succeed beside a read-only data disk

**Found by** an independent model-run test of the operator's tools.

**How it showed.** The export of a sole replica on a read-only disk succeeded, and `cutover` failed. The manual's next step, `--without`, would have zeroed that node.

**Cause.** Each summarized source needed its own tombstone, although that of `cluster.toml` stops the same server.

**Fix.** Each server needs one of the two. The other's failure is a warning, and the checks of the sources still run.

**Cost.** Such a disk does not carry its tombstone to a host with another copy of `cluster.toml`, just like an unmounted one.

**Test.** `test_cutover_needs_one_writable_disk_of_two`.
