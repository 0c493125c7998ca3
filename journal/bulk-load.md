# Bulk load

`minitx load` ran at 105-148 MiB/s into one replica, on a disk that `dd` writes at 790-1,200 MB/s. The node's event
loop was busy all the time, and 37% of its samples were the kernel zeroing new pages. There were two sources.

1. **Buffers.** The servers set glibc's mmap threshold to 1 MiB so that a burst of large messages returns its memory.
   The default chunk was also 1 MiB, so each buffer of each request was mapped, zeroed and unmapped.
2. **The image.** Each byte was zeroed in a small page on its first write, and again when the next checkpoint moved its
   chunk to a huge page.

1 GiB of random bytes into an empty node with one replica; three alternating runs on a shared 32-core virtual machine at
a load average of 74-84:

| Version | MiB/s |
|---|---|
| Before | 105, 133, 148 |
| Only chunks of 256 KiB, 32 in flight | 174, 175, 186 |
| Only huge pages populated ahead of sequential writes | 212, 200, 229 |
| Both (chosen) | 295, 295, 373 |
| Three replicas on the one disk, one run each | 93 before, 183 after |

`MemoryImage` detects consecutive writes of 32 KiB or more. The threads that populate huge pages after a restart then
run ahead of them, by at most 1/16 of the bytes written so far, so the bound on resident memory holds. Zeroing on the
loop fell to 6% of its samples. It is still two thirds of the process's CPU time, now on the background threads.

Every byte goes to the disk twice, to the log and to the checkpoint, so the ceiling is half of `dd`'s rate, about
380-570 MiB/s here. The result is 52-78% of that, run by run.

Not done: raising the mmap threshold, which would undo its purpose; several interleaved loads into one node, which the
detection does not recognise; and writing extents directly without the log, which needs a new replication path.

The mmap threshold was later raised, together with a periodic trim: [large-items.md](large-items.md).

## A second attempt

The target is the rate of `dd`, and 0.38 of it was measured. On an idle 32-core VM, `dd` writes 1,100 to 2,000 MiB/s, and two at once, one of
them with a sync per 4 MiB like the log, write 940 to 1,180 MiB/s each. That is the floor of a load. The node writes 1.9 to 2.0 bytes per byte.

The disk is not the limit there. Of the about 3.3 s for 2 GiB, the event loop is busy for 2 to 3 s and the client for 2.4 to 2.9 s.
The loop's samples, on the shared machine: 28% in four copies, 17% in checksums, 8% in the search for zero lines, and 39% in the kernel.

| Change | Shared machine, MiB/s | Idle VM, MiB/s | Verdict |
|---|---|---|---|
| Before | 288, 268 | 496, 715, 673; 464, 640, 598 | |
| Four threads populate the pages, and `memcpy` replaces `std::ranges::copy` | 425, 390 | 679, 586, 582; 589, 564, 674 | Kept. It helps where new pages fault in the host, which took 3 s of CPU time per GiB on the shared machine. |
| `--depth 128` | 295, 361 | 557, 567, 578 | No gain |
| `--chunk-size 1MiB` | 416, 343 | 480, 486, 643 | No gain |
| Vector checksums, against "before" in the same runs | 428, 430 against 369, 388 | 695, 571, 629, 665 against 627, 730, 673, 709 | Kept for the commit path and restarts. |
| `memcpy` by itself | 410, 364 with it; 428, 430 without | | No gain, removed |

The rows for depth, chunk size and checksums include the four threads and paced prewriting. **On the idle VM nothing gained**: the median
of ten runs fell from 657 to 609 MiB/s, and in the last four the loop used 2.4 to 3.0 s instead of 2.0 to 2.6, despite the faster
checksums. The cause was not found; the four threads and the smaller prewrites are the suspects. That VM keeps its memory between runs, and a
real load fills pages that were never touched, so the threads stay.

Debian's plain `XXH3_64bits_withSeed` runs at 4 GB/s on inputs of 4 KiB or more. The same library has a dispatching entry point, which runs at 60 to 77 GB/s in the cache.

Not built: copying and checksumming checkpoints on a worker, about a fifth of the loop's time. The image would then be read while it
changes, and the client would be the limit at about 800 MiB/s.

## A third attempt: the roofline

A shared 32-core VM, four cores, 2 GiB into one replica. Each limit was measured by itself:

| Limit | MiB/s | Probe |
|---|---|---|
| The disk, for two writes of each byte | 448-648, which is 0.51-0.62 of one `dd` | Two `dd` at once, until both have ended |
| New pages, which fault in the host | 905-1,030 with four threads, 314 with one; 47,000 if the host still has them | Touching 2 GiB of huge pages |
| The CPU time of the client (1.5 s) and of the event loop (1.2-1.6 s) | 1,120-1,240 | A repeated load, with the data directory on tmpfs |

So about half of `dd` is the ceiling wherever `dd` saturates the disk. Other jobs shared the disk, so a preloaded library stood in for it in the
comparisons below: one queue of 2,000 MiB/s, 30 us per write and 100 us per flush. Its floor is about 920 MiB/s, and loads into resident pages reach 834-859.
The pipeline thus leaves under a tenth, although the log then runs into its limit of 512 MiB.

Some runs took 6 to 18 s instead of 3, with no more CPU time. The first guess, that the populating threads wait for each other's locks, was wrong:
their run and wait times were the same in slow runs. Samples of the loop's kernel stack showed it in `clock_nanosleep`. Other programs had filled the run queues,
so the [pacer](one-machine-scale.md) kept passes apart, and a pass reads 256 KiB from a connection. That also held for a follower's stream.

| Change | Before, MiB/s | After, MiB/s | Verdict |
|---|---|---|---|
| No delay after a pass that filled the read buffer. 256 MiB, real disk, 1,000 runnable threads reported | 26, 26, 26 | 251, 264, 277 | Kept |
| The same, three replicas | 26, 26, 26 | 166, 194, 199 | |
| `--depth 64` and `128`, modelled disk | 797 | 769, 667; 697, 705 | No gain |
| The same, real disk | 408, 441, 543 | 514, 526, 515; 508, 423, 507 | No gain shown: the later runs of each round reused pages that the host still had. |
| `memcpy` in `AlignedBuffer::append`, modelled disk | 793, 766, 766, 771 | 847, 814, and two paced runs | Removed. The samples only moved to `memcpy`. |

With short run queues nothing changed. Five rounds on the real disk: 436, 520, 420, 548 and 497 MiB/s, or 0.67, 0.86, 0.94, 1.06 and 0.89 of the two `dd`.

Not built: writing each byte once. A checkpoint would have to adopt log segments as extents, which changes the format, the recycling of segments, the
scrubber and the copy to a follower, for a command that a node runs once.

## Catch-up

The 130 to 270 MiB/s of an earlier run came from three busy cores and a shared disk. On the idle VM, an aged checkpoint of 2,459 MiB is copied
at 610 to 715 MiB/s, and `dd` copies the same file on the same disk at 1,280 MiB/s. The default limit of 256 MiB/s is below both.

| Attempt | Before, MiB/s | After, MiB/s |
|---|---|---|
| Read four pieces ahead, and verify them on a worker (shared machine, 1 GiB) | 572, 504, 400 | 529, 470, 566 |
| The same, with the follower on tmpfs; `dd` read the source at about 1,000 | 829, 1074, 900 | 915, 810, 813 |
| Also write all queued pieces with one call (shared machine) | 462, 555, 435 | 493, 523, 464 |
| Both (idle VM, 2 GiB) | 610, 715, 715 | 707, 695, 661 |

Neither gained anything, and both were removed. The guess that one piece in flight left the disk idle was wrong. The remaining factor
of two appears only when one disk serves both sides, and was not explained.
