# APP4: `FileSystem::wait` from two threads crashed a client without a background thread

**Found by** an independent model-run test of the clients.

**How it showed.** Two threads created files, and the program got SIGILL.

**Cause.** `wait` started its task on the caller's thread, while the other thread's poll ran callbacks on the same state.

**Fix.** The task starts in a callback in this mode too.

**Cost.** One more pass of the event loop per `wait`, and a waiting thread wakes every 2 ms. Not measured.

**Test.** `test_threads_share_a_client_without_a_background_thread`.
