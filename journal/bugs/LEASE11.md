# LEASE11: with `--page-cache`, a mount's own append read as zeros in its mapping

**Found by** an independent model-run test of the leases, before their release.

**How it showed.** In 2% of the rounds, beside processes that read and locked the file. A store of 0 over those bytes was lost.

**Cause.** An unlock dropped the page during the write. Its next fill preceded the commit or ended at the old size, and the wait for leases made that likely.

**Fix.** If a fill overlaps a running write, the mount refreshes the kernel before it replies to the write.

**Cost.** Such a write takes one more read, and drops the file's pages.

**Test.** `test_a_mapping_has_its_own_mounts_append_beside_other_users`.
