# TRACE1: updates with many overlapping integers depose a healthy primary

**Found by** an independent model-run test of recorded histories, on a very busy machine.

**How it showed.** Eight concurrent updates with 65,000 add and maximize items at consecutive offsets caused 1 to 4 elections in 25 s.

**Cause.** Overlapping integers are not merged, so each update took about 0.45 s. It was too small to be announced to the followers.

**Fix.** Each such item counts as 512 bytes in the announcement. The step itself is as long as before ([KB27](KB27-PR3-PR4.md)).

That was not enough: the reproduction failed in four of four runs of an independent check (FLOW3). There were four more gaps:

- The announcement covered one request, but one pass can commit all open votes. It now has their sum. With only this change, 9 elections remained of 12.
- An announcement counted as sent once the clock had advanced, so the second request of a pass ran before it left. A timer now marks the next pass.
- A new primary restored its open votes without an announcement, so each failback caused another election. It now announces them first.
- Nothing was announced before a request's first run, although decoding several can take long. That now happens on arrival.

The test ran that load for 15 s, eight times per version, with the primary on one core beside five busy loops, on an overloaded machine. The counts include failbacks.

| Elections | Direct | Through proxies |
|---|---|---|
| Before these four changes | 14 | 4 |
| After them | 0 | 3 |

Without the busy loops, four runs of 20 s through proxies had no election.

**Remainder.** A primary with so little CPU time can still be replaced. In two traced direct runs, it was replaced before its first announcement had left, once
after 176 ms between two adjacent calls. The elections through proxies were not traced. With updates of 10 items, the same primary was not replaced.

**Cost.** After such an update, a silent primary is detected up to 0.6 s later. While a node has over 5 MiB of open votes, that delay is 20 ms per further MiB, up to 3 s,
and its new primary serves one round trip later.

**Tests.** `IntegerItemsTest`, `WriteBurstTest.WaitingUpdateWithManyItemsIsAnnouncedOnArrival`, `TransactionKnownBugTest.FollowersLearnOfConcurrentLargeUpdatesBeforeOneRuns`.
