# TW2: a proxy that stopped before its followers left its journals

**Found by** an independent model-run test of the fix of [COPY2](COPY2.md), of which it is a regression.

**How it showed.** Four such stops left 96 MiB of journals and mirrors. The manual had also withdrawn the promise that a killed proxy's file can be deleted.

**Cause.** Only the proxy removed them, and only once no data directory linked the journal. It took a deleted journal for one without links, and removed the mirror that a crashed follower might still need.

**Fix.** The proxy locks each journal while it uses it. At the end of its graceful stop, a server removes the journals beside its directory that have neither a lock nor a link. The mirror of a deleted journal stays.

**Cost.** One listing of the parent directory per stop. Whoever deletes a journal must delete its mirror to free that space.

**Test.** `test_proxy_that_stops_before_its_followers_leaves_no_journal`, `test_deletion_of_the_files_of_a_killed_proxy_keeps_their_mirrors`. `test_followers_recover_without_the_files_of_the_proxy_and_the_primary` deletes both files.
