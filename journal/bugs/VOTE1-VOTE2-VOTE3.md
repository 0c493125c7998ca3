# VOTE1, VOTE2, VOTE3: three delays of the relays

**Found by** an independent model-run check of the fixes of [KB9](KB9-CORE1.md) and [W15](W15.md).

| Bug | Symptom | Cause | Fix |
|---|---|---|---|
| VOTE1 | With the default placement, one broken link kept a dead client's locks for 9 s. | The only relay that the peer tested was on its own host. | It tests another every 50 ms. |
| VOTE2 | 10 s after a repaired outage, a paused follower stopped clients for 4 s. | They had reconnected through it, and tested the direct link only after 60 s. | That test starts after 250 ms and doubles its interval. A silent relay starts it too. |
| VOTE3 | A relayed request that took over 4 s to send never committed. | The primary saw no partial message, so nothing answered the client. | The relay reports its progress. |

**Cost.** A primary that stalls for half a second gets up to six relayed connections from each waiting peer; not measured.

**Test.** `PeerRelayTest.UnreachableRelayIsSkipped`, `ClientRelayTest.PausedRelayDoesNotDelayAClientWhoseLinkIsRepaired`,
`ClientRelayTest.SlowRequestKeepsItsConnection`.
