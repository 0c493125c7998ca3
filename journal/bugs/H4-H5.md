# H4, H5: a crash undid early acknowledgments older than 200 ms

Found by an independent model-run test of recorded histories.

**Symptom.** With syncs of 150 ms, a power loss undid acknowledgments 290 ms old. Beside a large request, a kill undid one 400 ms old.

**Cause.** A record waits for the write in flight and then for its own, and only the event loop starts that. The rule for early
results looked only at the age of the oldest unpersisted record, not at how long the new one would take.

**Fix.** `SpeculationGate` makes the node's points too old for an early result in two cases:

- The time from an append to its persistence exceeds 60 ms (see NODE3.md). That estimate follows one slow sync at once, and falls gradually.
- An update of more than 4 MiB is waiting, undecided or unpersisted. It runs only once the earlier records are persisted.

Requests that were slow because of their item count are fixed in KB27-PR3-PR4.md.

**Cost.** In those cases early requests have durable latency, and a large update waits for up to one sync first. Not measured.

**What remains (KB17, KB18).** Only giving no early results at all would remove these two.

- KB18: in one run the next sync takes its usual time. In another the disk accepts nothing for 300 ms, and the power then fails. Nodes and client have the same
  state at the acknowledgment, so both runs give it, and in the second no disk ever has the record. A link that is about to fail is the same case.
- KB17: in one run the client reads its reply at once. In another its machine is paused with its clocks just after the last check, and the node crashes
  meanwhile. The client has the same messages and clock readings when it returns the result.

The first burst on a slow disk is not such a case; see [DEFER3](DEFER1-DEFER3.md).

**Tests.** `EarlyResultAgeTest`, `LargeUpdateTest`.

**Outcome.** A failing link is [not the same case](../impossibility-arguments.md) as a stall: alone it undoes no early result.
