# MW4: SQLite tears a transaction whose journals are on two mounts (open)

**Found by** an independent model-run test of the fix of [KW2](KW1-KW2-KW6.md), in 4 of 10 runs with kills and outages.

**How it shows.** A writer on one mount is killed in a commit over two databases. A process on a second mount of that host rolls the first back, and checks the other journal by its absolute path on the first mount.
That `stat` times out. SQLite takes the error for the journal's absence and removes the super-journal, so the second database is never rolled back.

**Cause.** A mount fails the updates after a failed lookup only for a process that has SQLite's lock on that mount.

**Fix.** None was tried. The mount could find the process's locks on other mounts in `/proc/locks`. It cannot fail a removal on a local disk.

**Test.** `test_a_failed_lookup_on_another_mount_destroys_no_journal`, an expected failure.
