# KB32: a client's false vote LSN kept an outcome for ever, and malformed server messages aborted a replica

Listed among the known limits of 0.3.0 by a model-run review.

**Symptom.** A node keeps a commit until each other participant's persisted LSN has passed its vote, and takes those LSNs from
the client's decision. With a false, high LSN the outcome stayed, and enough of them would fill the bound on retained bytes for
good. Reading the code showed a worse effect: a false LSN that equalled a later, true vote made the node drop the outcome of
that other client's commit at once, so a resolver aborted it on the other node.

**Fix.** A progress report also carries the peer's last LSN, and repeats the requester's. A vote above the former, in a commit
that was logged before the request, cannot exist, and is dropped. Pending votes are identified by their attempt, not their LSN.
The log records are unchanged. Checking each decision against the known persisted LSN was rejected: that value is often old,
and true decisions would have needed a resolution.

**Cost.** Two more integers per progress report.

**Tests.** `RetentionTest.FalseVoteLsnKeepsNoOutcome`, `FalseVoteLsnDoesNotDisplaceTheOutcomeOfAnotherClient`.

## Malformed messages of servers

A membership with a node above 1 TiB made the primary log a resize and abort. A replica now rejects such a membership, and one with
a node without replicas, before it stores it. Test: `MalformedMembershipTest`.

That case came from reading. The `reply`, `server_message` and `node_state` fuzzers, with their tolerance for failed checks switched
off, found none in 15 minutes each on a busy machine. That is too few runs to remove the tolerance, so it stays.

A later run of `reply` without the tolerance found one within minutes: a membership with an invalid address, followed by a refusal,
aborted the client when it counted the refusing hosts. It now takes such an address for a host of its own
(`MalformedMembershipTest.InvalidAddressAndARefusalStopNoClient`). Further such inputs are likely.

Reading the code then found a third. A failure entry with a ballot above the last one made the replicas store that ballot, and their node never served again.
The failure log now rejects the entry (`MalformedBallotTest`).

Another 33 minutes each without the tolerance found nothing, in over 31,000 inputs of `reply`, 17,000 of `server_message` and 890,000 of `node_state`.
Nor did a further 57,930, 27,244 and 997,410 inputs, in 30, 30 and 20 minutes, so there is no input for an expected failure. The only abort was in the `node_state` fuzzer itself,
which edited a record that it had emptied; that is fixed.
