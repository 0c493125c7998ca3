# APP6: 30,000 concurrent opens of one inode overflowed the stack

**Found by** an independent model-run test of the clients.

**How it showed.** The program got SIGSEGV.

**Cause.** Each holder of the inode's coroutine mutex resumed the next waiter recursively, and these finished without suspending.

**Fix.** The first release resumes them in a loop.

**Cost.** None.

**Test.** `KeyedMutexTest.ManyWaitersRunInOrderWithoutRecursion`.
