# MAP2: in an outage, `msync` took one `--timeout` per 12 scattered pages

**Found by** an independent model-run test of the fixes of the mount.

**How it showed.** With a timeout of 2 s, 240 pages gave `EIO` after 40 s.

**Cause.** The timeout of a writeback started only when it left the queue.

**Fix.** It starts at the arrival, or at the node's last answer to another writeback. An expired one gets its error at once, and is stored after the outage like the others.

**Cost.** Those of one file are then stored one at a time.

**Test.** `test_an_msync_of_many_pages_fails_at_the_timeout`.
