# Storage at its limits

Three defects that were known from reading the code or from benchmarks. Each has a test that fails without its fix. Figures
are from a shared 32-core VM with ext4, mounted with `discard`.

## No free descriptor

A replica stopped if it had none when it first opened its extent file. The same was true of every later open: each segment
switch, each read of old log, each export. The listener leaves a quarter of the limit free, but outgoing connections do not.

| Option | Verdict |
|---|---|
| Open the extent file at the start | Not built. It fixes one of eight places. |
| Wait and retry | Kept as the second line. Alone, it stops commits for as long as the sockets stay open. |
| A reserve of 16 descriptors in the `Disk` | Chosen. An open that gets `EMFILE` closes one and tries again. |

A closed file returns to the reserve with `dup3`, because a socket could take the number between a `close` and a `dup`. The
directory stream stays open, so a listing needs no descriptor. Backups are not bounded in number and can empty the reserve, which
is why the retry remains.

Not fixed: `minitx enlarge` reads `/proc/self/maps` to move the image, and that takes a descriptor outside the reserve.

## Updates waited after a cut of `checkpoint_log_bytes`

The visible cause was that the log from before the restart exceeded four times the new limit. The seconds had another cause:
a checkpoint measures its lag by the growth of the log, so one that blocked all updates was always on schedule, and kept its
pauses. That also slowed any load that reached the limit: 256 MiB into three replicas with a limit of 2 MiB ran at 8.6 MiB/s.

Now a checkpoint that blocks updates runs at full speed, and the inherited excess does not count. 1 GiB, with 56 to 130 MiB of
log, restarted with a limit of 4 MiB:

| | First update after `minitx up`, s |
|---|---|
| Before | 2.35, 1.99 |
| After | 0.02, 0.02 |

The price: a replica that crashes again and again before it finishes a checkpoint can add three times the limit to its log each time.

## Removal of segments

All surplus segments were closed at once, on many workers, and each close discards its blocks. `ftruncate` of a file of 64 MiB:

| Step | Median of one step, ms | All steps, ms |
|---|---|---|
| 16 MiB | 6.3 | 24 |
| 4 MiB | 2.0 | 35 |
| 1 MiB | 0.55 | 39 |
| 256 KiB (chosen) | 0.27 | 85 |

So one segment at a time would still occupy the disk for 6 ms. With pauses of seven steps, removal runs at about 120 MiB/s, which
is slower than a bulk load. The log therefore takes waiting segments back before it creates one, and its files never exceed the
largest log plus the pool. A start resumes the removal; before, it kept every free segment. The effect on commit latency was
not measured by itself.

The same figure showed that erasing a stale replica would block the event loop for 0.4 s per GiB of checkpoint, in `unlinkat`. The
blocks of any removed file are now freed on a worker. That is not paced.
