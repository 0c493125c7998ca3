# FY9: a continued listing returned names whose removal had returned

**Found by** an independent model-run test of the clients and the mount.

**How it showed.** `getdents64` returned 198 removed names.

**Cause.** The mount reused its page of entries without validation.

**Fix.** It reads the directory's attributes first, and reads the page again after any change.

**Cost.** One read for each further `getdents64`.

**Test.** `test_a_continued_listing_has_no_removed_name`.
