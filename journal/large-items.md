# Large items

## Problem

A 16 MiB write took 90 ms (177 ms with three replicas) and a read 48 ms, while 64 KiB took 0.4 ms. One iteration of
`time_interfaces` (two writes and two reads of 16 MiB) caused 36,000 page faults in the server and 13,000 in the client:
twelve new buffers of 16 MiB. On this virtual machine, a copy of 16 MiB into new pages takes 14 ms, and into resident ones 1.8 ms.

The floor of a durable write is one transfer, the copies into the image and the log, and one synced disk write. That of a
read is one transfer. [earlier-figures](earlier-figures.md#interfaces) has the current ratios.

## Each change

Three alternating runs on three cores of a shared 32-core machine, with the client and all replicas on them. Each row
includes the rows above it. Times are milliseconds; faults are per iteration, on the primary.

| Change | 1 MiB durable write | 16 MiB early write | 16 MiB read | Faults | 16 MiB early write, 3 replicas |
|---|---|---|---|---|---|
| Before | 3.4-4.0 | 50-57 | 38-48 | 36,400 | 176-200 |
| Servers keep blocks of up to 4 MiB in the heap, and trim it every 5 s | 2.6-2.8 | 52-56 | 39-48 | 36,200 | 155-183 |
| `BufferCache` for sent and received messages | 3.4-4.3 | 37-42 | 30-36 | 16,600 | 135-164 |
| `SpareObject` for the coordinator's copy and the follower's fragments | 2.5-3.3 | 33-38 | 29-31 | 16,600 | 84-90 |
| The node copies neither the prepare nor the reads | 2.3-2.8 | 20-23 | 12-15 | 4,300 | 57-66 |
| The cache evicts its smallest buffers, not its oldest (with unrelated later commits) | 2.3-3.1 | 23-24 | 14-17 | 4,400 | 42-49 |

- The cache alone made 1 MiB slower: the client's faults rose from 127 to 974. glibc trims the heap when its free end
  exceeds twice the largest block that was ever unmapped. Probably a cached buffer, which is never freed, no longer pinned
  that end. An application is safe only while it has one large buffer at a time, so the library must add none.
- With eviction by age, the 256 KiB fragments for two followers displaced the buffer of the request that they came from.
- The remaining 4,300 faults are the reply of a read that waits for a sync.
- Sizes that were not tuned, with one replica (early write, read): 300 kB 0.4, 0.2; 3 MB 4.1, 2.8; 7 MB 10, 7.6; 30 MB 44, 34.
- A small update (`bench kv`, depth 16, under callgrind) took the server 6,307-6,401 instructions before the first five
  rows, and 6,224-6,258 after.

## Python

The packed interface made two buffers per write and four per read. `minitx_call_start_indirect` passes items of 32 KiB or
more by address. Client CPU time in milliseconds, and faults, of one run each:

| Item | Write before | Write after | Read before | Read after |
|---|---|---|---|---|
| 1 MB | 2.6, 457 | 1.0, 0 | 3.8, 945 | 1.9, 456 |
| 5 MB | 13, 2,410 | 5.5, 0 | 28, 4,851 | 12, 2,410 |
| 16 MiB | 45, 8,160 | 14, 0 | 86, 16,352 | 39, 8,160 |

A read still has two buffers, the C++ result and the `bytes` object, which is enough for glibc to trim both.

## What failed

| Attempt | Result |
|---|---|
| Every block in the servers' heap (`M_MMAP_MAX=0`), trimmed every 5 s | It halved the time by itself (two runs: 36-64 ms against 62-73, and 70-101 against 227-245 with three replicas). But buffers that grow by doubling fragment the heap: a node with 16 MiB of data peaked at 120-270 MiB, and its bound is 146. |
| Receiving straight into the frame's buffer | No gain in four alternating runs: 21-24 ms against 20-23, and the same CPU time. The copy that it saves reads a 256 KiB buffer that is in the processor's cache. |
| `mallopt` in the client | Not built: a library must not change its application's heap. |
| Borrowing the caller's items during a blocking call | Not built. It would save one copy, about 3 of 35 ms, but a callback on the same thread may reuse the minitransaction. |

## Cost

Peak resident memory of a node under 16 MiB items rose from 103 to 114-117 MiB. With three replicas the primary's rose
from 117 to 131-135, and a follower's from 79-95 to 96-120. All are within the bound of 146 MiB. Items of 30 MB exceed
their bound of 160 MiB while they run: the primary peaked at 190 MiB before and 194 after, and a follower at 104 before and
131-179 after. The caches are empty 2 s after the last use, and the heap is trimmed within a minute.

An unconditional trim every 5 s was the longest stall of a 10 GiB node under `bench kv`: 2-6 ms, which raised p99.9 from 1.3 to
3-5 ms. The heap is now trimmed that often only while it is 16 MiB larger than at the last trim of each minute. That node
was not measured again.

That growth was first measured as the heap's size. A soak then showed replicas growing by 1 to 2 MiB/s up to 172 MiB, and falling at each trim of the minute. After one large burst the heap keeps its size,
and later ones fill its trimmed pages again unnoticed. The check now counts resident pages with `mincore`. No test had two bursts.

## Against 0.1.0

Three alternating runs on an idle 32-core VM, one replica, in milliseconds. The cluster of 0.1.0 had one node, and the other 200.

| Operation | 0.1.0 | After |
|---|---|---|
| 8 B durable write | 0.32-0.34 | 0.31-0.35 |
| 64 KiB early write | 0.18-0.25 | 0.23-0.28 |
| 1 MiB durable write | 2.9-3.8 | 2.3-2.7 |
| 1 MiB read | 1.9-2.7 | 0.67-0.81 |
| 16 MiB durable write | 100-114 | 33-40 |
| 16 MiB early write | 98-105 | 17-19 |
| 16 MiB read | 56-67 | 17-22 |
| 16 MiB read in Python | 73-82 | 21-27 |
| `load`, 200 MiB | 320-420 | 320-570 |
| `backup`, 200 MiB | 960-1,230 | 670-920 |
| Mount: `stat` | 0.58-0.66 | 0.49-0.55 |
| Mount: write 200 MiB | 1,720-1,850 | 730-800 |

Three more alternating runs, both with one node, showed no difference at 64 KiB: 0.18-0.31 ms against 0.19-0.38, on a shared machine.
