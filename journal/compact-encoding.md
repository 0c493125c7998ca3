# Compact messages and log records

## Problem

With one link per pair of hosts, 300,000 updates/s plus four reads each were limited by bytes: the busiest of 16 server machines saturated at 2 Gbit/s.
Every integer had a fixed width and every field was always sent. An 8-byte item had a 29-byte header, and most of an inode or a directory block is zeros.

The figures come from a capture of the loopback traffic of `bench fs --clients 16 --rate 2000 --read-ratio 4` on 8 nodes of three replicas, without TLS and
without a proxy. They leave out the length prefix of each message and the frames of a link. An update and its reads make 5.8 prepares and 2.0 records.
The machine was overloaded, so the capture's counts are scaled to those 5.8 prepares; the mean sizes repeat within 2%, and those of replies within 7%.
None of this was measured on the 16 machines.

## Bytes

| Step | Prepare | Reply | Decision | `Append` without data | `AppendReply` | Records per update | All messages per update |
|---|---|---|---|---|---|---|---|
| 0.2.1, with read leases | 320 | 237 | 77 | 63 | 51 | 790 | 5,130 to 5,370 |
| Varints, presence bits, XOR with the previous element, records without runs of zeros | 160 | 198 | 35 | 24 | 19 | 337 | 3,380 to 3,400 |
| Prepares without runs of zeros, envelope in microseconds | 127 | 190 | 31 | 23 | 19 | 337 | 3,010 |
| Replies without runs of zeros | 127 | 54 | 31 | 23 | 19 | 337 | 2,020 to 2,240 |
| Replies without the client's id (one run) | 127 | 45 | 31 | 23 | 19 | 337 | 2,090 |

The later rows include about 200 to 420 bytes for the majority confirmation of reads, which 0.2.1 did not do. A vote took 510 bytes and a commit 334. Now those with
runs of zeros take 235, the other votes 97 and the other commits 110.

| Choice | Reason |
|---|---|
| One field list for both encodings | The trace and the fuzzers need no change, and the fixed decoder reads the records of 0.2.1 with the same structs. |
| A `uint64_t` is split at bit 44 | An LSN or a token takes 3 to 5 bytes instead of 7, without a type of its own. A random id takes 10 instead of 8. |
| XOR with the previous element | Items mostly have equal kinds and lengths and nearby offsets. It needs no code per message. |
| No state per connection | Deltas of the envelope would save about 5 bytes more, but a receiver that skips one message would decode all later ones wrongly. |
| Runs of zeros are packed in the whole record | It covers a vote's items and a commit's undo data too. Logging only the changed bytes would cover only writes, and was not built. |
| At most 2^18 structs per sequence | One byte can now describe a 56-byte item, so the input size no longer bounds the allocation. |
| Rare records keep the fixed encoding | A failure log can exceed that limit. |
| A commit names its vote's writes of 512 bytes or more | A write of 1 KiB on two nodes logs under 1.3 KiB instead of over 2 KiB. It gains nothing in `bench fs`, whose large writes are zeros. |

Leaving the clock offset out of messages without points looked free. It is not: the peer uses it to discard a bound that a stopped clock has made wrong.

The simulator's writes are too short for a commit to name them. With that threshold and the minimum size of a packed prepare set to 1, 600 seeds passed.

## What it costs

Nanoseconds per captured prepare, best of 15 passes over 58,693, as ranges over at least three runs:

| Codec | Decode | Size and encode |
|---|---|---|
| Fixed | 140 to 170 | 40 to 60 |
| Compact, a loop inlined for each integer | 230 to 360 | 290 to 400 |
| Out of line, and decoding 8 bytes without a loop | 290 to 320 | 370 to 420 |
| **The same, with the case of one byte inline** | **150 to 240** | **270 to 400** |
| The same, and encoding without a loop | 180 to 230 | 180 to 370 |

The last row is within the noise and was dropped. Computing sizes without branches was slower: 130 ns against 80. Before the inline case, encoding and
decoding were 13% to 14% of the replicas' user time.

Reusing the lock table's buckets and keeping outcomes in the compact encoding lowered the allocator's share of that time from 5.3% and 5.5% to 4.5% (two runs
each). Prefetching on followers had no effect that this machine could resolve, and neither had the sum: equal runs differed threefold in CPU time. The profile is
flat, with no function of the node above 2.5% apart from the codec.

## Messages per commit

A durable update on two nodes takes a prepare, a vote and a decision per node, and one batch and one acknowledgment per follower: 14 messages. The capture
shows that little else is left to merge. Per update there are 0.01 progress requests, and under 0.004 each of watches, watermarks and separate confirmations.
Commit records already travel with the next batch, and a decision cannot wait, because it releases locks.

The confirmation of reads is what adds messages: 4 to 9 `Append` messages per update at this low rate per node, and as many answers. Asking only one follower
would halve them, but a read would then wait for that follower's stalls. That was not built.
