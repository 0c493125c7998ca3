# The bytes and the CPU time of a file-system operation

## Problem

With host links, `bench fs --directories-per-node 64 --read-ratio 4` at 300,000 updates/s on 16 server machines seemed to be
limited by bytes, at 6.5 KB per update with its four reads. Its clients also used 52 µs of CPU per operation, 80% of it in user mode.

## Bytes

The 6.5 KB was wrong. Every machine, client or server, counted three times as many bytes sent as received, and so did their
sum: 4,721 against 1,597 MB/s. A count inside the client, with the same load per client and 200 nodes, gave this per update
with its four reads, in the fixed-width encoding and without framing:

| | Messages | Bytes | Of them item data | That data without zero runs |
|---|---|---|---|---|
| Requests | 5.8, with 28 items | 1,741 | 467 | 293 |
| Replies | 5.8 | 1,451 | 1,173 | 172 |

The guess was that the library read too much: pointer blocks, or directory blocks for splits. Those were under 1%. The replies were
256-byte inodes that are three quarters zeros (790 bytes), and the empty 4 KiB block of a listed directory (374 bytes, from 2% of
the operations). The requests were mostly item headers, which is a matter of the encoding.

| Option | Verdict |
|---|---|
| Read an inode without its block pointers | It saves 160 of 256 bytes, but the next truncation or write then needs another round trip. |
| Skip the block of a directory whose entry count is zero | A read of that count conflicts with every update of the directory, and a directory with one entry gains nothing. |
| **Pack the zero runs of reply data** | No change to the stored format or to any compare, and every application gains. |

The client knows the length that it expects, so shorter data is packed and needs no flag. Dense data costs one scan, and data above
256 KiB is not scanned. With the compact encoding on both sides, the TCP payload that clients receive per update with its reads fell
from **1,317 to 377 bytes** (16 nodes, 1,500 updates/s, one run each). They send 980 either way.

## CPU time

A client that runs 375 operations/s beside 250 others finds nothing in the CPU's caches. The profile is flat: no function of the
library has 2%, and functions of three instructions have 0.3%.

| Change | Allocations removed per operation |
|---|---|
| Coroutine frames come from a free list per thread. A commit awaits the session without a frame in between. | about 20 |
| A queued callback holds its result, and not a closure with it. Pending requests are in an array. | 1.1 |
| The timeout's message is built only after a failure. | 1 |
| The deadline timer's closure fits in its task. | 1 |
| The lowest open sequence of a node is stored outside its B-tree. | 0.6, and more when fewer requests overlap |
| The empty window that a lookup of an absent name guesses enters the cache only if it is wrong. Each used to take 208 bytes, up to the cache's 32 MiB. | 0.2 |

The counts come from callgrind, with one client. The times come from two groups of 40 clients that ran at the same moment against 32
nodes over TCP, at 250 operations/s each, on an overloaded machine. The changes were timed only together.

| | Before | After |
|---|---|---|
| Allocations per operation, the benchmark's own included | 29.5 | 5.8 |
| Instructions per operation | 30,600 | 26,000 |
| CPU time per operation in µs, four runs | 93.3, 93.8, 72.9, 73.7 | 88.4, 88.1, 70.0, 69.8 |

That is 5% of the time for 15% of the instructions. `malloc` and `free` had 11% of the profile, but much of that was the first access to
a cold line, which the code that uses the line now pays for. The target of 35 µs, a third less, is missed. What remains on that machine:

| Cost | Evidence |
|---|---|
| The kernel, mostly two wake-ups per operation | 33% of the samples |
| Misses of the instruction TLB | 7 to 10% less time with the program's code copied to huge pages. A library cannot do that to its host program. |
| Misses of the data TLB | 3% less time with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.top_pad=4194304` |
| Cold code and data in some 150 functions | The rest. Link-time optimization gave 3 to 4% in three runs (105.9, 107.6 and 119.5 µs against 110.6, 111.6 and 122.6), too little for its link times. Profile-guided optimization was not tried. |

`bench kv` with 64 requests in flight, whose caches are warm, went from 5.3 and 5.4 µs of client CPU per update to 5.2 and 4.9.

The remaining allocations are mostly the buffers of `TransactionResult`, which the caller owns, and names. `FileSystem::wait` with a
background thread still passes each operation to that thread and back, because the client runs all callbacks there. Without one,
as in the benchmark, nothing changes threads.
