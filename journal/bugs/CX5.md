# CX5: behind a slow callback, the next one got "committed" for an update that was long undone

**Found by** an independent model-run test of the clients.

**How it showed.** A callback reported a commit 2 s after a power loss had undone it. The failure entry was unread in the client's socket.

**Cause.** The age of an early result was checked when it entered the queue of callbacks, or the future of a call, and not when it left.

**Fix.** The age is checked again just before a callback starts or a call returns. A result that is too old by then is withheld: it is delivered once it is durable, or as aborted once it is undone.

**Rejected.** A pass of the event loop before each callback reads a failure entry that has arrived, but does nothing for a client that is cut off.

**Cost.** One hash lookup and one clock reading per early result. A result that has waited for 100 ms on a stalled disk waits for its sync, for up to another timeout.

**Test.** `RollbackOrderTest.CallbackBehindASlowOneGetsNoLostResult` and `OldEarlyResultIsDeliveredOnceItIsDurable`.
