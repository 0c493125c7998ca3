# MAP4: `umount` failed just after the last close

**Found by** an independent model-run test of the fixes of the mount.

**How it showed.** It did so in 5 to 8 of 100 rounds while another mount kept truncating the file.

**Cause.** The mount corrects the kernel's size through a descriptor of its own; see [PAGE5](PAGE5.md).

**Fix.** `close` waits up to 100 ms for that correction. None of 300 rounds failed then.

**What remains.** `FUSE_FLUSH` does not mark the last close, so a correction can start before `FUSE_RELEASE` arrives, or take longer. A second `umount` succeeds.

**Attempt that was not kept.** A descriptor from `open_tree(OPEN_TREE_CLONE)` does not keep the original mount busy. With it, the test below passed 12 of 12 runs as root, and so did one run of `test_mount_sizes.py`.
But that call needs `CAP_SYS_ADMIN`, so other mounts would need today's descriptor as a fallback, and it still references the original mount while it runs.

**Cost.** That wait.

**Test.** `test_umount_succeeds_after_a_close_during_truncations`, an expected failure, pauses the node during a correction.

**Outcome.** A flush waits for the running corrections of its file, and postpones the next poll. See [mount-without-dirty-pages.md](../mount-without-dirty-pages.md).
