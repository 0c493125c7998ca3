# HIST8: updates that only compared a word delayed its writers by 0.5 s

**Found by** an independent model-run test of recorded histories.

**How it showed.** 32 clients compared a word every 15 ms and wrote their own slots. An `add` to that word then took 507 ms.

**Cause.** The fix of [PR9](PR9.md) shared reservations only among minitransactions that change nothing at all.

**Fix.** They are shared among all that change no compared range. The first version looked only at the range of the queue, and caused [LOCK2](LOCK2.md).

A minitransaction that changes a compared range shares too, if only one of its compare items has recently failed and it does not change that one. It then reserves
only that range. Once another of its ranges fails or is reserved, its next reservation is exclusive again.

**Cost.** At most one more attempt each time that a second range becomes contended; not measured.

**Tests.** `ValidatingUpdatesOfOtherBytesDoNotStopUpdates` and `ValidatingCompareAndWritesOfOtherBytesDoNotStopUpdates` of `CompareLoopTest`.
