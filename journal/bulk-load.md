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
