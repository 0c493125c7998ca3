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

### Growth of the image

Before Linux 6.17, `mremap` moves one kernel mapping at a time. `enlarge` found the mappings in `/proc/self/maps`, and without a descriptor it took
the image for one mapping and stopped the replica. The test replaces `mremap` to get that behaviour on a newer kernel. Times are for an
image of 4,000 mappings:

| Option | 10 GiB, ms | 1,000 GiB, ms | Verdict |
|---|---|---|---|
| Read `/proc/self/maps` | 20, 20 | 65 | Before |
| Move each 2 MiB by itself | 70, 56 | 4,518 | Too slow for the event loop. |
| Bisect the range, with an `mremap` that cannot succeed as the probe | 13, 21 | 63 | Chosen. Its errno tells whether the range is one mapping. |
| Bisect when the move itself fails | | | Not built. A failed move has already unmapped its destination, which another thread could then take. |
| Reserve 1 TiB of addresses and never move | | | Not built. A simulator process has more images than that allows. |

## Updates waited after a cut of `checkpoint_log_bytes`

The visible cause was that the log from before the restart exceeded four times the new limit. The seconds had another cause:
a checkpoint measures its lag by the growth of the log, so one that blocked all updates was always on schedule, and kept its
pauses. That also slowed any load that reached the limit: 256 MiB into three replicas with a limit of 2 MiB ran at 8.6 MiB/s.

A checkpoint that blocks updates now runs at full speed. Version 0.2.0 also left the inherited excess uncounted during the first checkpoint.
1 GiB, with 56 to 130 MiB of log, restarted with a limit of 4 MiB:

| | First update after `minitx up`, s |
|---|---|
| Neither change | 2.35, 1.99 |
| Both | 0.02, 0.02; on a later day 0.02, 0.01, 0.02 |
| Only the full speed (chosen), alternating with those three | 0.06, 0.17, 0.19 |

## Crashes during a checkpoint lengthened the log

That exemption could not tell a cut of the limit from a crash, so each crash before the end of a checkpoint allowed three times the limit
more. Removing it revealed a second cause: each start begins a new segment, and abandons the rest of the previous one. The test crashes
30 times, with a limit of 512 KiB and segments of up to 64 KiB:

| Version | Log, KiB |
|---|---|
| 0.2.0 | 13,252 |
| Without the exemption | 944 |
| A start on a full log also truncates the last segment (chosen) | Under 816: the limit, one segment and two blocks per start |

| Not built | Reason |
|---|---|
| Store the earlier limit, and keep the exemption for a real cut | A new file or format version, to save 0.2 s once. |
| Truncate at every start | It would add up to 6 ms of discards to each restart, for 200 nodes on one disk too. |
| A follower withholds its syncs while its own checkpoint lags | Early acknowledgments would stay unpersisted on healthy disks, against P4. |
| A restarted follower with a full log rejoins only after a checkpoint | A node that needs it for a quorum would be down meanwhile. So a follower that keeps crashing can still exceed the limit, by what its primary writes. Version 0.4.0 accepts that cost ([D10](bugs/D10.md)). |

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
