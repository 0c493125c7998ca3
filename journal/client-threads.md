# Threads of the client library

## Problem

A client must answer nodes and deliver rollback notices while the application does something else, so it needs a thread. If that thread did all the I/O, a blocking call would
cost three wake-ups: the thread for the request, the thread for the reply, and the caller.

## Choice

- The submitting thread sends, under the client's mutex.
- A blocked caller runs the event loop itself. Further callers sleep on a condition variable, and one takes over when the first returns.
- The background thread sleeps on a second epoll instance that contains the loop's. A caller takes the loop with one `epoll_ctl` and returns it with another, and wakes nobody.

These were rejected by reasoning, not measured:

| Option | Why not |
|---|---|
| Both threads wait on the same epoll instance | If the background thread gets the reply, it cannot wake exactly the caller. |
| The background thread pauses for a while after each blocking call | It needs a periodic wake-up, and delays notices. |
| Callbacks under the client's mutex | A callback that takes a lock of the application deadlocks with a thread that submits under that lock. |
| Callbacks on any thread that runs the loop | The same deadlock, inside one thread. It remains only without a background thread, where the application asks for it. |

Python makes three foreign calls per minitransaction, whatever its item count: it packs the items into one byte string. It waits in slices of 50 ms, because the interpreter runs signal
handlers only between foreign calls.

## Cost of each interface

`benchmarks/interfaces/time_interfaces.py`: medians in microseconds of an early write, a durable write and a read, with one replica on the local disk. The 32-core VM was
saturated by other work (load average 66 to 144), which dominates the durable writes and the wide rows.

| Item bytes | Nodes | C++ | C | Python |
|---|---|---|---|---|
| 8 | 1 | 101 / 567 / 50 | 92 / 753 / 41 | 115 / 883 / 68 |
| 4 Ki | 1 | 84 / 479 / 38 | 71 / 258 / 31 | 99 / 374 / 51 |
| 64 Ki | 1 | 140 / 981 / 89 | 146 / 880 / 90 | 131 / 415 / 86 |
| 1 Mi | 1 | 4,382 / 6,831 / 2,508 | 4,167 / 6,014 / 2,443 | 4,711 / 6,936 / 3,513 |
| 16 Mi | 1 | 106,697 / 125,553 / 63,462 | 108,039 / 120,650 / 62,777 | 115,863 / 124,270 / 78,571 |
| 128 | 2 | 195 / 490 / 148 | 199 / 503 / 149 | 235 / 540 / 189 |
| 128 | 3 | 283 / 535 / 176 | 269 / 515 / 149 | 314 / 588 / 195 |
| 128 | 16 | 1,622 / 2,561 / 1,013 | 1,752 / 2,651 / 1,026 | 1,695 / 2,657 / 1,120 |
| 128 | 200 | 24,124 / 21,270 / 14,370 | 22,349 / 27,847 / 12,523 | 24,346 / 25,446 / 15,306 |

C costs nothing, and Python about 15 to 40 us for a small call. The worst gap is in all three: 16 MiB moves at only 160 to 260 MB/s. Page faults in newly mapped buffers are 62% of the client's time and 72% of
the server's. With `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` on both sides, three alternating runs gave:

| 16 MiB, milliseconds | Early write | Durable write | Read |
|---|---|---|---|
| Default | 91-109 | 110-133 | 64-75 |
| Huge pages for `malloc` | 34-40 | 45-55 | 22-24 |

It is not the default: it applies to the whole heap, and its cost in resident memory was not measured.
