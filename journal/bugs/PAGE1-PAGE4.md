# PAGE1, PAGE4: with `--page-cache`, a write up to a page boundary waited for its own page

**Found by** an independent model-run test of the fixes of the mount's leases.

**How it showed.** Two mounts' unaligned writes blocked each other for 10 s, and a racing append gave `EIO` after 60 s.

**Cause.** A regression of the leases ([FS1](FS1.md)). The kernel keeps a page locked also if the write only starts inside it, and the mount's invalidation waited for that page.

**Fix.** Every write that does not fill its last page is recorded as waiting.

**Cost.** None.

**Test.** `test_writes_across_page_boundaries_do_not_wait_for_each_other` and `test_a_racing_append_up_to_a_page_boundary_succeeds`.
