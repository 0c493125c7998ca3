# An independent test of the rebuilt mount

A model that wrote none of the [rebuilt mount](mount-without-dirty-pages.md) converted its tests, read its source for races, and tested each suspicion.
Unless another kernel is named, the runs were on Linux 7.3, on a 32-core VM that other work kept at load averages of 40 to 240.

## Findings

| Fault | Cause | Test |
|---|---|---|
| **Loss:** `O_APPEND` overwrote 1 to 8 of 1,200 records. | `lseek` narrowed the range of the kernel's sizes during a raise, and an append outside it was taken for `RWF_NOAPPEND`. That rule was the tester's own suggestion. | `test_appends_lose_no_byte_while_other_calls_update_the_kernel_size` |
| **Loss:** the second part of a split `RWF_APPEND` overwrote another mount's record. | Its offset was below that range. | The same |
| **Loss:** an asynchronous append from a bad address removed another mount's records. | The kernel sends only its cleanup, a truncation. | `test_an_asynchronous_write_from_a_bad_address_truncates_no_record` |
| **Hang:** after `SIGABRT` under load, all callers hung in about one run of three. | The core dump waited for a helper thread, which waited for a page. | `test_no_caller_hangs_after_the_death_of_its_mount` |
| **Deadlock, on Linux 6.1 only of the two kernels:** a write to a file with cached pages gave `EIO` after 60 s. | The write has the inode lock and awaits a helper, whose `close` takes that lock in `fuse_flush`. The helper needs `FOPEN_NOFLUSH`. | `test_a_mapping_shows_a_change_after_any_call_on_its_file` |
| After `SIGTERM` in an outage, callers went on waiting. | The mount waited for a helper thread. | The same |
| `sendfile` and io_uring never saw another mount's append. | They sent no request. | `test_an_idle_descriptor_gets_the_size_after_an_append` |
| A load of a byte inside the file gave `SIGBUS` after another mount's truncation. | The short page fill gave `ESTALE`. | `test_a_lock_holder_sees_an_append_after_a_short_read_of_a_page` |
| A program started while another mount was writing it. | Only the writer checked for the conflict. | `test_a_program_that_another_mount_is_writing_cannot_start` |
| A write after `open`, a rollback by `ftruncate`, and a repeated `ftruncate` gave `ESTALE`. | The guards covered sizes that the kernel no longer had, or never had. | `test_a_new_descriptor_overwrites_the_bytes_of_another_mount`, `test_a_truncation_undoes_an_append_that_has_timed_out`, `test_mount_random_calls.py` |

All are fixed, but polling only bounds the stale reads. [mount-kernel-limits.md](mount-kernel-limits.md) has what stays.

The converted tests of appends and the recorded histories under faults passed on the version that lost appends. The losses needed other calls on the
appender's own mount, or an error inside the kernel. A second wrong suggestion, to guard the cleanup only with `O_DIRECT`, would have lost data on Linux 7.3.

Of 80 new or changed test functions that ran on 0.4.0, 34 failed there. The others cover behavior that 0.4.0 had and the new design could lose.

## Suites

| Suite | Linux 7.3 | Debian's Linux 6.1.0-61, emulated by QEMU |
|---|---|---|
| pjdfstest 85a8aea, with `--allow-other` | 8,798 of 8,798 | 8,798 of 8,798 on commit 2fe0c6d, divided among three guests |
| `fsx -R -W` of xfstests 51346b3c: plain, AIO, io_uring and `O_DIRECT`, and changed to draw one of two mounts for each operation | 7 runs of 5,000 operations | 7 runs of 1,500, before the last fixes; the four on one mount again with 3,000, on commit 2fe0c6d |
| `tests/integration/test_mount*.py` | 443 passed, with 24 expected failures | One case each of 186 test functions, with `FOPEN_NOFLUSH`: 172 passed, with 12 expected failures and 2 skips |
| `test_mount_histories.py` with `MINITX_MOUNT_FAULT_ROUNDS=8` | No wrong result in 32 faults and 4 killed mounts, with 7,599 appends and 157 `EIO` | Not run |

No test ran a mount as a user other than root.

## Speed

Twelve workloads of a render farm ran on a default mount of three nodes with three replicas. The two versions alternated three times, each on a new cluster.
A time is the median and the range in seconds. The counts are the nodes' medians, for 0.4.0 and then the rebuilt mount.

| Workload | 0.4.0 | Rebuilt | Reads | Commits |
|---|---|---|---|---|
| 1,000 `stat` calls of deep paths | 3.45 (3.29-4.35) | 2.65 (2.13-3.54) | 19,125; 19,094 | 7; 5 |
| 8 processes read 100 files | 2.22 (2.13-2.44) | 2.66 (2.48-2.78) | 19,315; 18,922 | 304; 758 |
| 1,000 `stat` calls of absent names | 2.45 (2.04-2.63) | 2.04 (1.94-2.62) | 14,063; 14,063 | 4; 4 |
| Import 100 Python modules | 4.88 (3.17-5.62) | 4.74 (3.98-7.50) | 21,669; 21,548 | 211; 211 |
| Write and rename 30 files of 1 MiB | 1.44 (1.06-26.61) | 1.06 (1.01-1.74) | 1,391; 1,386 | 574; 575 |
| Create 4,000 files | 10.11 (9.53-14.35) | 10.72 (10.63-20.29) | 32,826; 32,752 | 8,275; 8,277 |
| `ls -l` of them | 7.11 (6.66-9.41) | 5.53 (4.35-14.78) | 52,257; 52,199 | 13; 10 |
| `du` | 2.65 (2.02-3.05) | 3.18 (1.56-4.27) | 14,667; 14,669 | 5; 6 |
| `rsync` of 500 files | 8.34 (7.72-11.48) | 9.30 (6.98-12.73) | 15,759; 13,654 | 4,661; 4,660 |
| `git add` and `git commit` | 16.71 (14.72-16.73) | 17.29 (16.20-56.96) | 47,834; 46,527 | 4,272; 4,269 |
| `git status` | 0.51 (0.47-0.77) | 0.92 (0.78-1.06) | 4,525; 4,505 | 38; 38 |
| `rm -r` | 4.30 (3.14-7.00) | 3.88 (3.78-5.00) | 8,224; 8,092 | 2,842; 2,826 |

The load makes these times weak evidence. Reading files and `git status` seemed slower, with ranges that do not overlap. So both versions then ran at once, and
alternated eight times per workload. Reading took 2.28 (1.96-3.14) and 2.30 (1.90-2.75) s, with about 555 commits each. `git status` took 0.77 (0.43-1.03) and 0.51 (0.35-1.05) s.

Three more alternating rounds compared 900511b with fa927d2 on a 32-core VM that ran nothing else. Each median of the rebuilt mount is inside or below the old range, so no workload is measurably slower, and nearly none is faster.

| Workload | 0.4.0 | Rebuilt | Ratio |
|---|---|---|---|
| 1,000 `stat` calls of deep paths | 4.88 (4.31-4.94) | 4.50 (4.48-5.05) | 0.92 |
| 8 processes read 100 files | 1.49 (1.32-1.53) | 1.25 (1.18-1.30) | 0.84 |
| 1,000 `stat` calls of absent names | 3.36 (3.26-3.79) | 3.67 (3.62-3.70) | 1.09 |
| Import 100 Python modules | 8.23 (8.11-9.06) | 8.68 (8.58-8.83) | 1.06 |
| Write and rename 30 files of 1 MiB | 0.91 (0.87-1.16) | 1.07 (0.97-1.07) | 1.17 |
| Create 4,000 files | 6.57 (6.25-6.92) | 6.59 (6.53-7.12) | 1.00 |
| `ls -l` of them | 14.02 (11.49-14.08) | 13.39 (13.04-13.92) | 0.96 |
| `du` | 3.80 (3.35-4.13) | 3.69 (3.46-3.87) | 0.97 |
| `rsync` of 500 files | 6.65 (6.20-7.28) | 6.48 (5.89-6.69) | 0.97 |
| `git add` and `git commit` | 15.07 (14.05-16.30) | 15.38 (15.26-15.78) | 1.02 |
| `git status` | 1.23 (1.13-1.62) | 1.26 (1.08-1.45) | 1.02 |
| `rm -r` | 3.57 (3.52-4.25) | 3.50 (3.38-4.68) | 0.98 |

The [final comparison](../docs/mount.md#performance) first alternated whole runs of three minutes. That was abandoned, because the machine's load changed one workload's time by up to 3.9 times between
two runs of 0.4.0. Both clusters then ran at once, and took turns at each workload. Before the host journal, all twelve ratios were 0.36 to 0.98. After it, two were above 1, with overlapping
ranges; in ten more turns, 0.5.0 was the faster one each time in both.

## Memory

`minitx bench populate --fill 0.82` put 10.2 million files on four nodes of 3 GiB. 24 processes listed the directories through one mount, and opened each file
with `O_PATH`. They reached 5.6 million files in the 25 minutes that they had.

| Files looked up | Resident memory, MiB | The mount's CPU time per file, µs |
|---|---|---|
| 0 | 14 | |
| 0.5 million | 83 | 148 |
| 2 million | 82 | 144 |
| 4 million | 82 | 129 |
| 5.5 million | 72; the peak was 85 | 121 |

A later run reached 10.6 million files of a tree of 20.8 million, with 16 processes, at load averages of 80 to 1,700.

| Files looked up, millions | Resident memory, MiB | CPU time per file, µs | `open` and `close`: p50; p99; maximum, ms |
|---|---|---|---|
| 0 to 0.5 | 86 | 76 | 1.44; 6.6; 220 |
| 2.5 to 3 | 86 | 69 | 1.42; 7.5; 242 |
| 5 to 5.5 | 86 | 52 | 1.05; 6.5; 178 |
| 7.5 to 8 | 86 | 74 | 0.99; 2.9; 136 |
| 10 to 10.5 | 84; the peak was 89 | 81 | 1.33; 5.2; 158 |

The CPU time was 52 to 76 µs up to 6.5 million files and 74 to 93 µs afterwards, which looked like growth. A new mount directly after the run took 75 and 86 µs for its first million, so the machine had changed.
