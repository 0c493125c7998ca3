# HIST5: with a lasting broken link, the outage returned every minute

**Found by** an independent model-run check of recorded histories.

**Symptom.** With one cut between two primaries, updates stopped again for 7 to 11 s about 60 s after each recovery.

**Cause.** The relay of [KB9](KB9-CORE1.md) closed a working route after 60 s, so that the peer would try the direct link.

**Fix.** The route stays. A separate connection tests the direct link each minute, and only its answer ends the route. Returning to the
relay after one direct attempt was tried first, and left a pause of 1 s per minute.

**Cost.** One connection attempt per minute and relayed connection.

**Test.** `PeerRelayTest.LastingBrokenLinkCausesOnlyOneOutage`, `ClientRelayTest.ClientReturnsToTheRepairedLink`.
