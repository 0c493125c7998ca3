# The event loop and the transport

## Problem

With thousands of clients per node, each connection has one request in flight, so a request costs at least one read, one write and a share of a
wake-up. In a profile of `bench kv` with 64 clients at depth 1, 81% of the server's time is in the kernel and 45% in `send`. No function of this layer
reaches 1%. Only system calls and wake-ups are worth removing.

## Design

One read per ready socket into a shared buffer; messages are delivered in place. Replies are encoded directly into pooled chunks and written
once per connection at the end of the pass. 4,000 idle connections add 2 MiB to a process.

## Measuring on a busy machine

The first comparison ran seven echo servers in turn, nine times each. Runs of one variant varied by 20% to over 100%, far more than the variants differ. What worked: one thread
holds both ends, rotates through the variants after every pass, and times only the server's calls. Two identical variants then agree within 1.3%.
That method leaves wake-ups out.

| Change, by itself | 64 connections, 32 ready | 1,400, 32 ready | 1,400, 1 ready | Kept |
|---|---|---|---|---|
| Baseline: level-triggered, BBR; µs per request | 6.4-7.5 | 7.7-10.6 | 9.5-9.9 | |
| Edge-triggered | -4 to -7% | -8 to -10% | -2 to -3% | Yes |
| Reno instead of BBR | 0 to -3% | -2% | -1% | No: too little to override the host's choice |
| CUBIC | 0 to -1% | -1% | 0% | No |
| All writes of a pass in one io_uring call | +5 to +8% | +4 to +5% | +8% | No |
| Reads too | +5 to +10% | +3 to +5% | +13% | No |

Level-triggered epoll polls each socket again in the next pass, which touches cold memory. Batching through io_uring was expected to win, and lost: entering
the kernel is cheap beside TCP's work, and a ring request costs more than it saves.

## Timers

Nearly every timer is cancelled. A timeout on `epoll_wait` starts and cancels a kernel timer in every sleep: at 3,000 requests/s an echo
server needed 40.5 µs per request with one and 30.1 µs without (medians of nine; the ranges, 30-43 and 21-37, overlap). So the loop uses a timerfd and rearms it only when
the earliest deadline moves earlier, or when a stale deadline is within four pass intervals. A client thread can also rearm it without waking the loop.

## Flush order

A primary used to write to its followers after the replies of the same pass. Now outgoing connections go first. `bench kv`, three replicas, 64 clients, medians
and ranges of seven alternating runs at a load average near 30:

| Order | Closed-loop p50, µs | p50 at 20,000 updates/s, µs |
|---|---|---|
| As queued | 2,847 (2,271-4,991) | 4,607 (4,031-37,375) |
| Outgoing first | 2,559 (1,823-3,295) | 4,863 (2,079-14,335) |

The gain is within the noise. The change stays because it shortens the critical path at no cost.

## Memory after large messages

After six clients requested 8 MiB reads and stopped, a primary stayed at 269 MiB. No buffer was in use: glibc raises its `mmap` threshold after the first large
`free`, and keeps later blocks in its heap. Servers now fix the threshold at 1 MiB and return to 14 MiB. An 8 MiB write costs the server 22-27 ms instead of 18-24 ms, and
a read 17-18 ms instead of 5-20 ms.

## What remains

On loopback the sender pays for waking the receiver. With 64 client processes a bare echo server reached 42,000 requests per CPU-second, with half of its time in the wake-up's
`_raw_spin_unlock_irqrestore`; with four client threads it reached 154,000. That bounds any server here at depth 1, and it is why `compare_kv.py` gives the probe one
thread per connection too.
