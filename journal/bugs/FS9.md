# FS9: a large writable mapping lost all its cached pages again and again

**Found by** an independent model-run check of the fixes of the mount, before their release.

**How it showed.** Loads from a mapping of 320 MiB were 70 to 200 times slower than in 0.3.0, if the file was open with `O_RDWR`.

**Cause.** Above 256 MiB of the copies for [KB14](KB14.md), the mount dropped every page. That included the buffer of a running `read`; see [API2](API2.md).

**Failed attempt.** The mount dropped only the oldest pages. Random loads from that mapping did not get faster, at 14,000 a second.

**Fix.** The limit is also a sixteenth of the mount's memory now, if that is more. Keeping only a hash of the oldest pages was rejected: a writeback
could not merge such a page with another mount's change.

**Cost.** That memory. A larger working set is still read repeatedly, whereas 0.3.0 could cache it in all free memory.

**Tests.** `test_a_large_writable_mapping_stays_cached`, `test_the_limit_on_writable_pages_drops_only_the_oldest`.
