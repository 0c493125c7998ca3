# Every update changes the reported times

## Problem

Times were raised with `maximize` items, so that updates of one directory commute. An update that was delayed ([LAST2](bugs/LAST2.md)), or whose clock was
behind ([USER4](bugs/USER4.md)), therefore changed no time. Both entries concluded that a counter would fix it, and that the inode had no free word. It had
free half words: a block count and an entry count need 28 bits each, and had 64.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Read the time, and correct it in a second update | All updates of a directory conflict. |
| `maximize` and then `add` 1 on the time itself | Needs no field, but the two items do not commute, so the same. |
| A counter in its own word | One more item in every update, which has 14.5 on average. |
| Report time + counter, unbounded | A directory with 10^9 updates is 1 s in the future, and `make` warns. Folding the counter into the time in the background fixes that, with a second mechanism. |
| Replace the time's low bits with those of `data_version` | The times of existing files would change at the upgrade. |
| **A counter in the high half of the entry or block count, reported modulo 2^14 ns** | |

Most updates add to that integer in any case, and earlier formats have zeros there, so old times read back exactly. A write adds 1 and any other update 2^14;
the modification time shows only the low digit, so `chmod` leaves it alone. An explicit modification time has its own field and gets no offset.

The modulus is a trade. With 2^16, a file could be 65 µs ahead, which is longer than a local round trip, so a target could look older than its source. With a small one, a time
that is stuck in the future repeats soon. It now repeats after exactly 16,384 updates, if no client that updates the directory has read it meanwhile.
Stored times are multiples of 4 ns, so no step of the clock cancels the step of -16,383 at a wraparound.

The first version had two 16-bit counters. The mount then needed to order the results of overlapping operations, and one 32-bit count does that over a longer distance.

## Cost

The benchmark's 320 clients on an in-memory cluster of 16 nodes, 192,000 updates, three alternating runs. The figures are per update, and cover all of format 4.
Conflicts are pairs of minitransactions within one round of 320 updates, by the nodes' conflict relation, without `allocate` items.

| | Format 3 | Format 4 |
|---|---|---|
| Exchanges | 1.0065 to 1.0069 | 1.0063 to 1.0069 |
| Conflicting pairs | 0.2853 to 0.2861 | 0.2849 to 0.2859 |
| Items | 14.45 to 14.46 | 14.68 to 14.69 |
| of which `add` | 1.04 | 1.44 |
| of which compare | 7.40 | 7.59 |
| of which read | 0.37 | 0.08 |
| of which `maximize` | 1.52 | 1.45 |
| Bytes that the items cover | 329 to 330 | 344 to 346 |

The count by itself costs the 0.40 adds: for renames, links and `chmod`, which had no add on that integer. It saves the read of the times in `chmod`.
[Write denial](filesystem-write-denial.md) costs the compares, which replace the reads of the lease flag. The bytes are those of a truncation, which now reads its whole inode.
Throughput on real processes was not measured, because the machine was busy.

## Room that is left

| Bytes | Of | Possible use |
|---|---|---|
| `InodeExtension::reserved`, 4 | Regular files | Extended attributes |
| `update_count`, 4; `extension_state`, 1; half of `name_version`, once a state says so | Directories | Leases and extended attributes |
| `parent`, 8 | Other types | Extended attributes |
| The top 4 bits of `permissions` | All | Flags |
| Offsets 40 to 127 | Superblock | External pools, free-space summaries |

An addition sets a bit of `Superblock::required_features`. Clients check it only when they open the file system, so the addition must tolerate, or exclude, older clients that are still running.
