# CX2: after a skipped indirect read, empty minitransactions had an unknown outcome

**Found by** an independent model-run test of the clients.

**How it showed.** A minitransaction without items gave `a reply does not match the items`.

**Cause.** A pooled transaction kept its mask of skipped reads, which only a vote overwrote.

**Fix.** Each attempt clears the mask, with its read data.

**Cost.** None.

**Test.** `ClientStateTest.EmptyMinitransactionCommitsAfterASkippedRead`.
