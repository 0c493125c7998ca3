# TW2: a proxy that stops before its followers leaves its journals (open)

**Found by** an independent model-run test of the fix of [COPY2](COPY2.md), of which it is a regression.

**How it shows.** Four such stops left 96 MiB of journals and mirrors.

**Cause.** Only the proxy removes them, and only once no data directory links the journal.

**Design, not built.** The follower that removes the last link removes both files, if no proxy holds a lock on the mirror.

**Test.** `test_proxy_that_stops_before_its_followers_leaves_no_journal` expects the failure.
