# The request path of a primary

## Problem

A saturated primary spends 8 to 10 µs on a request of `bench fs --read-ratio 4`, whose compares and copies take under 0.5 µs.
The profile is flat: no function has over 4% of the samples.

`benchmarks/request_cost` repeats the items of that workload, from a capture of 20,000 prepares of one node, against a real `Participant` without the kernel and
the transport. It is deterministic, so callgrind's instruction counts compare versions even on a busy machine.

| Request | Share | Items | Instructions |
|---|---|---|---|
| Read of one node | 65% | 3.5 | 7,190 |
| Read of two nodes | 11% | 3.8 | 12,520 |
| Update of one node | 13% | 13.8 | 17,740 |
| Update of several nodes | 11% | 8.4 | 28,380 |
| All together | | | 12,970 |

The mix costs a fifth more than its parts, because reads then search the locks and the unpersisted writes of the updates.

A real primary took 7.2 µs where this benchmark took 3.4. In its profile, functions with few instructions that first touch a queued request or a held reply
had large shares, which points to cache misses. The machine has no hardware counters to confirm that.

## Changes

Each row adds one change to the row above. Instructions are from `request_cost --requests 50000`. Times are from `--depth 8 --requests 200000`, where most
requests wait for a later pass, in three alternating rounds on a busy 32-core virtual machine. Their noise exceeds the smaller steps.

| Change | Instructions | ns |
|---|---|---|
| Start (2fe0c6d) | 13,430 | 4,235, 4,334, 3,955 |
| Indirect reads exist, but the benchmark has none | 13,550 | 3,891, 4,271, 4,004 |
| A filter of 8-byte words for each lock bucket and each chain of unpersisted writes | 12,550 | 3,721, 3,562, 3,567 |
| Dense items, encoding in one pass, one decoding of the envelope | 11,120 | 5,020, 3,467, 3,226 |
| A hash table of waiting requests, in place of a B-tree | 10,950 | 2,775, 3,710, 3,340 |
| Queued prepares stay encoded (`PrepareBacklog`) | 10,960 | 2,584, 2,282, 3,120 |
| Shorter passes over the items | 9,770 | 2,254, 2,149, 2,671 |
| Compact held replies, and one proof per persisted LSN | 9,440 | 2,280, 2,541, 2,160 |

The encoded backlog saves no instruction even at depth 8 (12,160 before, 12,190 after), since it decodes the head of a prepare twice.
Bytes per request went from 135 to 129 on the wire, and from 57 to 56 in the log.

Real processes ran `bench fs --clients 256 --depth 16 --read-ratio 4 --zipf 2` on four nodes of three replicas, with hosts in network namespaces.
There was **one run of each version**, and the second also has other changes, such as lookups by indirect reads.

| Version | Saturated primary, µs per request | Its requests/s | Updates/s | Update p99, ms |
|---|---|---|---|---|
| 2fe0c6d | 7.83 | 128,000 | 42,300 | 45.6 |
| 13b3c54 | 4.72 | 212,000 | 63,600 | 29.7 |

**This misses both half of the time and the target of 3 µs.** The profile now has 11% in `memmove`, 7% in resolving and validating indirect reads, 7% in
decoding prepares and varints, 6% each in the allocator, the locks and the held replies, and 5% in the queues. `request_cost` still has the lookups without indirect reads.

## Rejected without a run

- Items with a fixed layout: votes store the encoding, so the log would grow, or each vote would need a second encoding.
- Finer lock buckets: large requests would need more index entries, which count toward `max_queued_request_bytes`. In an earlier prototype that was not kept,
  that was the suspected cause of refusals in `test_concurrent_large_reads`. The word filter leaves the estimate unchanged.
- A backlog of unread messages per connection: each decision would have to flush it, and the deadline order would be lost.
- Link-time optimization: it gave 1% in [commit-path.md](commit-path.md).

## Not done

- Removal from a lock bucket is still a linear search.
- At 2,000 updates/s per node, a primary of 2fe0c6d spends 110 µs per request. Its largest functions are the kernel's wake-ups and disk notifications.
- KB27. At 2fe0c6d, one run of `heavy_client` gave a small update a p99 of 401 ms beside `masked`, 49 beside `reads`, 41 beside `scattered`, 20 beside `allocate`
  and 19 beside `overlapping`. One `allocate` request failed, for a reason that was not examined.
- Overload and the comparison with Valkey were not measured after these changes.
