# HIST8: updates that only compared a word delayed its writers by 0.5 s (partly open)

**Found by** an independent model-run test of recorded histories.

**How it showed.** 32 clients compared a word every 15 ms and wrote their own slots. An `add` to that word then took 507 ms.

**Cause.** The fix of [PR9](PR9.md) shared reservations only among minitransactions that change nothing at all.

**Fix.** They are shared among all that change no compared range. The first version looked only at the range of the queue, and caused [LOCK2](LOCK2.md).

**Cost.** None known; not measured.

**Test.** `CompareLoopTest.ValidatingUpdatesOfOtherBytesDoNotStopUpdates`.
Clients that also compare what they write still cause the delay: `ValidatingCompareAndWritesOfOtherBytesDoNotStopUpdates` is an expected failure.
