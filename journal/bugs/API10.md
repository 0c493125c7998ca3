# API10: the child of a fork hung in an inherited `FileSystem`

**Found by** an independent model-run test of the clients.

**How it showed.** `wait` and the destructor never returned, so the child could not leave `main`.

**Cause.** Both scheduled a callback on the inherited client, which runs none, and waited without a limit.

**Fix.** In another process than the one that opened it, `wait` fails with `EIO`, and the destructor does nothing.

**Cost.** One `getpid` per blocking call.

**Test.** `ConcurrencyTest.TheChildOfAForkSendsNothing`.
