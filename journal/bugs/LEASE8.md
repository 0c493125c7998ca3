# LEASE8: `readv` into a mapping gave `EIO` if two of its buffers overlapped

**Found by** an independent model-run test of the leases, before their release.

**How it showed.** A program skipped padding by reading it into one buffer repeatedly.

**Cause.** The fix of [API2](API2.md) verified all buffers after it had written the last.

**Fix.** It writes and verifies one at a time, and only those in a mapping.

**Cost.** None.

**Test.** `test_a_read_into_a_mapping_may_repeat_a_buffer`.
