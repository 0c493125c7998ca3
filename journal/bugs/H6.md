# H6: a silent client's reservations blocked a range for seconds

Found by an independent model-run test of recorded histories.

**Symptom.** After a client with 32 or 128 retrying sessions was paused, a write of their word waited for 1.3 or 5.3 s.

**Cause.** The node granted the client's queued requests one after another, and each reservation had to expire.

**Fix.** If a reservation expires and its client has sent nothing since the grant, the node aborts that client's other requests for
reservations. A client that is alive repeats them at once, and they keep their positions.

**Cost.** One more round trip for the waiting sessions of a client that abandons a reservation. Not measured.

**Test.** `ReservationTest.SilentClientBlocksTheRangeForOneReservationOnly`.
