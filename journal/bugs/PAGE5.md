# PAGE5: after a write races another mount's truncation, `sendfile` returns zeros beyond the end (open)

**Found by** an independent model-run test of the fixes of the mount's leases.

**How it showed.** It returned 4,096 bytes of a 7-byte file, also 1 s later. 0.3.0 did so rarely and briefly.

**Cause.** By reading: the write's reply raises the kernel's size after the mount has lowered it, and `sendfile` requests no attributes.

**Fix.** None was tried, for lack of time. The mount could lower the size again after such a reply.

**Cost.** None yet.

**Test.** `test_sendfile_ends_at_the_size_after_an_append_races_a_truncation`, an expected failure.
