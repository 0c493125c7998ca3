# One sync per host

The proxy syncs and acknowledges the batches of all its followers in one file. The design is that of 291d3cb, whose
`journal/host-journal.md` has the earlier figures. [docs/host-journal.md](../docs/host-journal.md) describes the result.

## Changes against 291d3cb

| Problem | Chosen | Rejected, and why |
|---|---|---|
| A missing link went unnoticed | The metadata refers to the one link from before the grant until the log has synced its last batch. | |
| An old or damaged file | Each frame names its predecessor and the oldest required frame; the metadata stores a synced position. | Gaps in one log's entries reveal damage only if a later entry exists. |
| Log digests | Receipts start once the follower has synced a batch of the same digest chain. | A receipt that names only LSNs counts for a primary with reverted memory. |
| A witness lacked the batches that its proxy held | It requests them before it answers a poll. | |
| Blocking calls on the relay thread | Worker threads create and remove the files. | |
| A lone client's early acknowledgments | Replicas on one host use the proxy only while many clients are active. | A receipt before the sync lets a paused proxy cause a rollback without a crash. |

## What the first runs on real processes found

| Finding | Change |
|---|---|
| A graceful stop left the link, because the replica exited before its metadata had dropped the reference. | The exit waits for the removal. |
| The proxy kept writing the file that a dead follower links. A slow copy of that data directory was damaged in 2 of 4 trials. | The file ends if a grant is not retired within 500 ms; 6 of 6 copies were then sound. Ending it at each close of a stream would replace every host's file during a failover. |
| A proxy that may not write beside the data directories would have warned every 10 s. | It warns once. |

## Tests

Each of the five `kJournal` rules has a scenario that fails without it. The simulator's profile `proxies` is less sensitive:

| Disabled rule | Failed seeds |
|---|---|
| Recovery | 20 of 293 |
| Revocation | 5 of 500 |
| Seal | 0 of 500 |

The seal needs a proxy that hears the deposed primary but not its own follower. The first scenario for that updated every 100 ms until the election, and missed the
disabled rule with 8 of 12 seeds: the ring filled first, which also ends the receipts. It now sends its last update after the election.

## Figures

The load is `measure_scale.py --nodes 16 --replicas 3 --node-size 256MiB --clients 320 --rate 24000` on a 32-core VM.

Three alternating runs on an idle VM, with the own gain taken by the setting `use_host_journal`:

| Build | CPU time per update, µs | Replicas; proxy; clients (medians) | Context switches | p99, ms |
|---|---|---|---|---|
| 0.4.0 | 620, 636, 644 | 413; 63; 190 | 17 | 7.3, 8.6, 8.3 |
| 007c1c6d without the journal | 614, 573, 618 | 392; 82; 180 | 17 | 10.4, 8.8, 8.0 |
| 007c1c6d | 331, 368, 330 | 120; 51; 162 | 8.3 | 5.9, 6.3, 6.1 |

So the journal is the whole gain of this release at this load. The cheaper request path does not show, because wake-ups dominate.
The journal's costs to restarts and in disk bytes are not measured. An earlier prototype cost a lone relayed client 25 to 28% of its early acknowledgments, which is why one host uses the journal only under load.

**It loses on a saturated host** (DENSE1). With 200 nodes of three replicas and 4,000 clients of depth 4, the rate is 26,000 to 32,000 updates/s, against 45,000 to 66,000 without the journal
and 61,000 to 74,000 for 0.4.0. Context switches per update rise from 7 to 13, and the clients' CPU time doubles. No profile was taken. The p99 at 96,000 updates/s on 16 nodes is
also higher than that of 0.4.0 in all three pairs. The journal stays the default, because the dense cluster has 38 replicas per host, and its clients are on other hosts.

The targets of 200 µs and 3 ms are missed. A profile of 3 s at 16,000 updates/s, at a load average near 90, shows what remains:

| Role | CPU seconds | Of them |
|---|---|---|
| 16 primaries | 6.7 | 24% in context switches, 13% in the submission of their own log writes |
| 32 followers | 1.3 | |
| The proxy | 2.9 | 57% in `send`, mostly to wake other processes |

## Not tried

While the journals of a majority acknowledge, the primary's own write is not needed for a commit, and could run every few milliseconds. That would save
most of those submissions and their completions. An update would then wait for the slower follower, or for that interval. 291d3cb wrote once per round trip,
which removed 63% of the primaries' samples in submissions.
