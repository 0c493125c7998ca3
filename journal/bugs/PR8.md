# PR8: waiting reads used four times `max_queued_request_bytes`

Found by an independent model-run test of the protocol.

**Symptom.** 500 reads of 32 MiB that waited for one lock grew the primary by 1 GiB, and none was refused.

**Cause.** The lock table has an entry per KiB of each range, and a vote keeps its reads. Admission counted neither.

**Fix.** A retained request counts its index entries, its allocated bits and, with several participants, its reads. It does so from
its arrival, because no later stage can refuse it for memory.

**Cost.** A client can have about 128 MiB of multi-node reads, or 1 GiB of waiting reads, in flight on a node. Further ones are
retried. Not measured.

**Tests.** `RequestMemoryTest`.
