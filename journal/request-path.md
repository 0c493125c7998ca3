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
