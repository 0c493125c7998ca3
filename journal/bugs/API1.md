# API1: of several concurrent `sync` calls, only one reported a rollback

**Found by** an independent model-run test of the clients.

**How it showed.** Four threads with early acknowledgments waited in `FileSystem::sync` during a power loss. Three got success, and their writes were lost.

**Cause.** One flag recorded the rollback, and the first call to finish cleared it.

**Fix.** A call fails for every rollback that had not been reported when it started.

**Cost.** None.

**Test.** `ConcurrencyTest.EverySyncReportsARollback`.
