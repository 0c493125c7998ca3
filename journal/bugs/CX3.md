# CX3: an older, unread membership made a client reject a valid item

**Found by** an independent model-run test of the clients.

**How it showed.** After two `enlarge` commands, an idle client without a background thread called the second node's new space out of range.

**Cause.** Any message of the manager counted as a confirmation of the known nodes, also one that was sent before the request.

**Fix.** Probes have ids. Only the answer to a probe that was sent after the minitransaction began confirms the membership.

**Cost.** The wire protocol changes. An invalid item during a reconnection takes one more round trip.

**Test.** `ClientMembershipTest.DelayedMembershipConfirmsNothing`.
