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

**What remains (KB17, KB18).** At an acknowledgment, a disk whose next sync will be slow, or a link that is about to fail, looks
exactly like a healthy one. So does a machine whose clock has just stood still. Two such runs have the same state at that moment,
so only giving no early results at all would bound their age.

**Tests.** `EarlyResultAgeTest`, `LargeUpdateTest`.
