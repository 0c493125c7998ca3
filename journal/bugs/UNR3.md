# UNR3: abandoned reservations of many clients delayed a range's updates

**Found by** a review of the [unreleased commit](../unreleased-work.md), in whose records cold clients collapsed in one directory.

**How it showed.** Hundreds of clients each got a reservation of one range and never used it. An update of the range waited for all of them to expire in turn.

**Cause.** A queue grants one reservation at a time. Only further requests of the same silent client were aborted.

**Fix.** After eight expiries without a use, each expiry allows two concurrent grants, so n abandoned reservations take about log n timeouts. Any use, also a late one,
ends that. Concurrent reservations are still ordered by their start times.

Abandoned reservations that alternate with used ones still cost one timeout each.

**Cost.** If a stall delays all replies, each waiter can need one more attempt; not measured. The cold clients were not run again.

**Test.** `TransactionKnownBugTest.AbandonedReservationsOfManyClientsDelayAnUpdateLittle`.
