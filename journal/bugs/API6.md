# API6: a small write got `ENOSPC` while a larger request of the same client failed

**Found by** an independent model-run test of the clients.

**How it showed.** On a file system that was 99% free, 39 to 115 of 200 writes of one block failed beside an allocation that could not fit.

**Cause.** A search skips the units that the client's other operations have claimed. The large request had claimed all of them before it failed.

**Fix.** If the skipped units could have been enough, an operation drops its own claims and starts again after a random delay.

**Cost.** Concurrent requests that each exceed the free space take longer to fail. Not measured.

**Test.** `ConcurrencyTest.AnAllocationThatIsTooLargeFailsNoOtherWrite`.
