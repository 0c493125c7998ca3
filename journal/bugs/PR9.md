# PR9: read-only compares cut a word's updates to 2 a second

Found by an independent model-run test of the protocol.

**Symptom.** 64 clients validated a cached word every 15 ms. An `add` to that word then took 520 ms.

**Cause.** Each validation after a failure counted as a retry, and got an exclusive reservation that lasted while its client slept.
The update waited for all of them in turn. Their idle time also raised the node's usual delay of a use, and so every reservation's
length.

**Fix.** Read-only requests share their reservations, and do not count toward the usual delay. Giving them none would let a loop
that validates its reads starve on a hot word.

**Cost.** None known; not measured.

**Test.** `CompareLoopTest.ValidatingClientsDoNotStopUpdates`.
