# FS1: a store through a mapping was lost if the stale page already had its value

**Found by** an independent model-run check of the fixes of the mount, before their release.

**How it showed.** Two mounts took turns under a separate lock file. One wrote a record, and the other stored its own over it through a mapping. The file got a mix of both.

**Cause.** Since the fix of [KB14](KB14.md), a writeback stores only the bytes that differ from the page as it was read. That page was up to 500 ms old.

**Fix.** Each granted lock refreshes all pages that the mount can write, and waits up to 1 s for that. The periodic check also no longer queues
files with pages behind the other open files.

**What remains.** Programs that take turns without a file lock or an `fstat` can still lose such a store. The mount sees the same bytes as in KB14,
where the page must not win. Failing each such `msync` was rejected, since programs that share a page but no byte would get that error all the time.
Only a write that first revokes the pages of all other mounts would fix both.

**Cost.** For each lock, one read per other file that is open with `O_RDWR` and has cached pages.

**Test.** `test_a_lock_of_another_file_refreshes_a_writable_mapping`.
