# TAIL2: a client whose link dropped only large packets was never relayed

**Found by** an independent model-run check of the fix of [W15](W15.md).

**How it showed.** The primary's host dropped one client's packets above 1,450 bytes. No write of 4 KiB committed in 70 s.

**Cause.** A client tried a relay only after a failed handshake. Each handshake succeeded, and the next large prepare blocked that connection too.

**Fix.** After the timeout of a direct connection that was ready, the client tries a follower first.

**Cost.** Each return to the direct link stops such a client for 4 s, at intervals that double up to a minute.

**Test.** `ClientRelayTest.LinkThatDropsOnlyLargePacketsIsBypassed`.
