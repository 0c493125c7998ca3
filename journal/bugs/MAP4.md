# MAP4: `umount` failed just after the last close

**Found by** an independent model-run test of the fixes of the mount.

**How it showed.** It did so in 5 to 8 of 100 rounds while another mount kept truncating the file.

**Cause.** The mount corrects the kernel's size through a descriptor of its own; see [PAGE5](PAGE5.md).

**Fix.** `close` waits up to 100 ms for that correction. None of 300 rounds failed then.

**What remains.** `FUSE_FLUSH` does not mark the last close, so a correction can start before `FUSE_RELEASE` arrives, or take longer. A second `umount` succeeds.

**Cost.** That wait.

**Test.** `test_umount_succeeds_after_a_close_during_truncations`, an expected failure, pauses the node during a correction.
