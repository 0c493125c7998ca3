# Resident memory that rose in the soak

## Problem

With three replicas, resident memory rose for as long as the soak had all nodes up, and `flat_resources` once passed by 0.3 MiB. The earlier
fix, [a better trim](large-items.md), had treated the symptom.

## What grew

A preloaded library logged `mallinfo2` of all 12 replicas every 2 s, and three ran under heaptrack. The live bytes stayed at 5 to 6 MiB, so
nothing leaked and no container grew. The heaps did, for two reasons.

1. **`aligned_alloc`.** glibc 2.36 searches for the size plus the alignment, and splits off the rest, which small objects then take. A freed
   buffer is thus too small for the next one of the same size. Checkpoints, loads and the scrubber allocate such buffers all the time. A loop with two
   live buffers of 64 KiB and 100 small objects reaches a heap of 4.7 MB, and 0.5 MB with `malloc`. `AlignedBuffer` now aligns inside a plain allocation.
2. **The heaps of the disk threads.** After the first fix the heaps still grew, and `smaps` showed 3 to 11 resident mappings of 2.1 MiB per replica. A worker
   encodes the manifest, which is that large when its snapshot holds one of the workload's 2 MiB items. It allocated the buffer too. `malloc_trim` does not shrink the
   end of a thread's heap, and there are up to 64 such threads. The event loop now allocates it; sizing a manifest of 10 GiB takes 6 us.

Each figure is the mean, over the replicas, of their medians in two minutes, in MiB. The soaks ran on two cores each.

| Minutes | Heaps before | With fix 1 | With both | Resident before | With fix 1 | With both |
|---|---|---|---|---|---|---|
| 0-2 | 27.0 | 19.0 | 17.6 | 36.5 | 37.3 | 33.2 |
| 2-4 | 34.8 | 21.5 | 18.8 | 45.3 | 42.5 | 35.7 |
| 4-6 | 40.1 | 24.1 | 18.7 | 47.1 | 43.4 | 38.4 |
| 6-8 | 44.7 | 29.1 | 18.4 | 48.1 | 49.2 | 38.6 |
| 8-10 | 47.6 | 31.5 | 18.1 | 46.2 | 52.2 | 39.0 |
| 12-14 | 54.1 | | 20.7 | 45.5 | | 41.3 |
| 14-16 | 57.5 | | 17.6 | 51.0 | | 40.9 |
| Largest heap, or highest sample | 98.5 | 51.8 | 35.4 | 82.7 | 72.9 | 67.7 |

So the first fix alone saved no resident memory in ten minutes: the trims had been hiding most of that cause. It probably explains the earlier bursts of
1 to 2 MiB/s, which came with manifests of 4 to 6 MiB, but no such burst occurred in these runs.

What remains is not a trend. The data grows by up to 32 KiB per client process, and the cached buffers of the 2 MiB items come and go, between 0 and 19 MiB.
Two soaks with three replicas and both fixes had no violation:

| `soak --seconds` | Largest growth, all nodes up | With one node down | Smallest margin to the limit |
|---|---|---|---|
| 1260, at 9cede1b | 7.5 MiB | 4.9 MiB | 6.4 MiB |
| 3000, the run of the table above | 10.5 MiB | 2.3 MiB | 5.5 MiB |

| Not built | Reason |
|---|---|
| `M_ARENA_MAX=1` | A worker that is preempted in `malloc` would block the event loop. |
| `mmap` for each aligned buffer | New pages cost about ten times as much to fill as resident ones. |
| Another allocator | A new dependency, for two call sites. |
