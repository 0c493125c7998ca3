# FS9: a large writable mapping lost all its cached pages again and again

**Found by** an independent model-run check of the fixes of the mount, before their release.

**How it showed.** Loads from a mapping of 320 MiB were 70 to 200 times slower than in 0.3.0, if the file was open with `O_RDWR`.

**Cause.** Above 256 MiB of the copies for [KB14](KB14.md), the mount dropped every page. That included the buffer of a running `read`; see [API2](API2.md).

**Fix.** It drops only the oldest pages, down to 224 MiB.

**Cost.** A larger working set is still read repeatedly: random loads from that mapping did not get faster, at 14,000 a second.

**Test.** `test_the_limit_on_writable_pages_drops_only_the_oldest`.
