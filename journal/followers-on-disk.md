# Followers on disk

## Problem

Three copies of 2 TB in memory are the largest cost of the reference cluster. A follower never reads its image: it needs it
only for checkpoints, and after a promotion.

## How a follower does without its image

| Option | Verdict |
|---|---|
| Load a chunk whenever a record or a checkpoint touches it | Not built. Scattered updates touch every chunk in every checkpoint, so each would read the whole 10 GB. |
| Map the image from a file | Not built. Extents are not pages, and faults would block the event loop. |
| Keep the writes aside, as replay already does, and store them as the chunk's next extent | Chosen. The files are unchanged, and only compaction reads. |

After each checkpoint the follower evicts what it has loaded. Waiting for a chunk to be clean would evict nothing under
steady load, so eviction turns the changed lines back into deferred writes.

A chunk that is being loaded when a checkpoint ends keeps the writes that this checkpoint stored, because the load reads the
previous extents. Removing that rule, or the copy of the changed lines, or the keeping of stored writes until the manifest
has them, each made over 20 of the first 240 simulator seeds fail. A promotion that does not stop a running eviction passed
2,000 seeds, so it has a unit test.

## How many copies in memory

4 GiB, 8,000 updates/s, three alternating runs on a busy machine. [earlier-figures](earlier-figures.md#followers-on-disk) has the whole table.

| In memory | Memory | Third replica: CPU relative to the primary, reads | Update p99, ms | Slowest update after a kill, ms |
|---|---|---|---|---|
| All three | 12.1 GiB | 0.52, 0.5 MiB/s | 7.9, 46, 5.3 | 160, 180, 157 |
| The first two | 8.2 GiB | 0.65, 17 MiB/s | 3.4, 19, 4.4 | 166, 161, 163 |
| The primary alone | 4.2 GiB | 0.63, 14 MiB/s | 79, 7.0, 7.0 | 2,274, 2,822, 2,839 |

The p99 differences are noise from other jobs on the disk.

With every follower on disk, a failover costs seconds: an update waits for two chunks of 2 MiB, so scattered load queues
until most of the image is in. The p99 while a machine fails matters most, so that is only a setting.

A majority in memory is the default. It saves a third, and the failover is unchanged, because the primary sends each batch
to the second replica first, and ties in an election go to the earlier replica. The second replica won 30 of 30 elections
after a kill and 12 of 12 after a pause, at 20,000 updates/s on loopback. If it lags when the primary fails, the third wins
and then [hands over](#a-successor-in-memory).

For the same reason, the primary now moves back to a restarted first replica only once that has loaded its image.

## A successor in memory

If only the third replica has the primary's whole log, it must win the election.

| Option | Verdict |
|---|---|
| Let the second replica fetch the missing records during the election | Not built. It is a second catch-up protocol. |
| Hand over before the failure entry | Not built. It saves one sync of the managers, but makes terms that never serve a normal case, and those have hidden losses before. |
| Serve, and then hand over like a primary with a bad disk | Chosen. It needs one flag in the report, no message and no timer. The same flag ranks the replicas of an election. |

It is tried once per failover, so a successor that keeps losing cannot cause a loop. It does not wait for three current managers, as a failback does, because the failed host often had one.

The first version waited for the follower's next periodic report, which took 0.96 s on real processes. The unit test had allowed 1 s. The manager now polls the replicas at the failure entry, and the
second election starts 1 to 9 ms after the first has ended.

Milliseconds that a killed primary of 4 GiB added, at 1,500 updates/s and load averages of 43 to 182:

| Successor | Added |
|---|---|
| Serves from its disk (`in_memory_replica_count = 1`), as the third replica did before | 3,877 |
| Hands over after the periodic report | 1,902 |
| Hands over after a poll | 53, 481, 704, 750, 2,011; with 10 GiB, 159 |

The rest is the one disk that all servers shared. The third replica starts to read its chunks at once, and each sync of the second election then took up to 300 ms. It also goes on loading for
`eviction_delay`. Pausing its loads for the hand-over was not tried.

## Scrubbing

A follower on disk depends on its extents at a promotion. The promise check hit that: it damaged such a follower's disk and
killed the primary, and the elected follower found the damage and stepped down, so the node waited for the old primary. That
takes two faults and loses nothing, so the default stays.

Every replica also depends on its extents after a restart, and one in memory never reads them at all. Damage to chunks that do not change could accumulate on all three
copies, and a power loss would find it on all at once. So every replica scrubs, and one that has the chunk in memory
rewrites it without a copy from a peer.
