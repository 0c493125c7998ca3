# MNT20: `fs check` accepted data beyond a file's size

**Found by** an independent model-run test of the mount.

**How it showed.** After a file's size was zeroed with `minitx write`, the check passed, and extending the file showed the old bytes.

**Cause.** The check counted a file's blocks, but did not compare their positions with its size.

**Fix.** A block beyond the size, or a nonzero byte beyond it in the last block, is an `invalid_inode`.

**Cost.** The check reads the last block of each file.

**Test.** `CheckTest.DataBeyondTheSize`.
