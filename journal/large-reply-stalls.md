# Failovers under concurrent large reads

## Problem

`test_concurrent_large_reads` with three replicas and 48 reads of 16 MiB failed in four consecutive runs of `scripts/test` on an otherwise idle machine. Followers found the primary silent, so
it failed over several times. Every answer was right, but needed up to seven attempts. It first looked like a regression, but 0.4.0 does it too.

The short reproduction is `pytest -n8 --dist loadgroup tests/integration/test_address_space.py tests/integration/test_backpressure.py`.

| Experiment | Failed runs of 900511b | Of d36598d |
|---|---|---|
| The reproduction, on an idle machine | 1 of 5 | 2 of 2; also 2 of 3 of 7974cd9, whose servers are those of 0.4.0 |
| The one case alone, on a busy machine | 0 of 54 | 0 of 53 |
| All large reads, with memory whose first use costs 2 s per GiB | 0 of 2 | Not run |

## Cause

`perf record -a -g`, cut into intervals of 100 ms, showed each deposed primary running for 0.7 to 1.1 s in the kernel's zeroing of huge pages. Faults on small pages
were not prominent in those intervals. The stalls of different processes coincided. The machine is a virtual one whose balloon driver returns free blocks of 2 MiB to the host, so the likely
reason is that a new huge page faults in the host, while a small page comes from a fragment that was never returned. The host could not be observed.

Two properties of minitx turned that into a failover:

- A reply is encoded into one new send buffer in one step, and that buffer asked for huge pages.
- A primary announced only large updates to its followers, although a large read is as long a step.

## Options

| Change | Failed runs | Kept |
|---|---|---|
| None | 2 of 2 | |
| Starting the sanitizer build and clang-tidy after pytest, the first guess | Still failed | No |
| Large reads are announced | 2 of 3 | Yes |
| That, and no huge pages for any network buffer; alternated with the row above | 0 of 3 | No: an incoming message fills its buffer over many passes, so huge pages only help there |
| That, and no huge pages for send buffers, at a load average of 34 to 49 on 32 cores | 1 of 11, whose log was not kept | Yes |

Not built: touching a new send buffer's pages over several passes before the request runs, and a detector that does not count a running thread as silent.
Only the latter would cover every long step, and it could replace the announcements.
