# MNT21: with `--page-cache`, reads showed the bytes of a write that had failed

**Found by** the mount's developer, with a new test.

**How it showed.** A write gave `EIO`, and a power loss undid it. `read` and a mapping on that mount kept returning its bytes.

**Cause.** The kernel copies a write into its pages before the request. The file's version had not changed, so no refresh dropped them.

**Fix.** After each such error, the mount drops the file's pages before it answers the next `getattr`. A mapping can show the bytes until then.

**Cost.** None.

**Test.** `test_cached_pages_drop_a_write_that_timed_out_and_was_undone`.
