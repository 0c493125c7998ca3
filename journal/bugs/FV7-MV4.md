# FV7, MV4: behind a waiting page fill, a mount gives old bytes (open)

**Found by** an independent model-run test of the clients and the mount (FV7), and one of the fix of [MZ11](MZ11.md) (MV4).

**How it shows.** A `sendfile` waits for a page: its block or the record of its mount's lock is on a paused node (FV7), or the mount is cut off (MV4). Another mount overwrites a later page, and returns after 15 s or the expiry.
`sendfile` and private mappings on the first mount still give the old bytes.

**Cause.** The kernel invalidates a file's pages in order, and waits for the one that the fill has locked. `announce_change` ends its wait after 1.5 client timeouts.

**Open.** No fix was tried, for lack of time, and FUSE does not force the bug. The mount knows its pending fills, and could invalidate the ranges between them. The writer could also get `EIO` while the overdue mount is alive.

**Test.** `test_a_waiting_page_fill_hides_no_write`, an expected failure. It shows FV7; MV4 has the same cause.
