# Directories: one exchange per insertion

## Problem

A create must prove that its name is absent and write an entry at a known address. Items compare
only for equality, and the result of an allocate item cannot be an address. Thousands of clients
share the hot directories, so a client's cached copy of a block is nearly always stale, and a read
before each create doubles the round trips.

## Options that were only reasoned about

| Option | Why not |
|---|---|
| Entries inline in blocks, compare the cached block | Any other client's change to the block aborts the create. |
| Entries inline, guess one slot | The guess fails as often as slots are occupied. With 64-byte entries, 3% occupancy costs 2 KiB per entry. |
| One name table per node, keyed by directory and name | No cached block map and no splits, but a listing needs a second, per-directory set, whose insertion has the same problem. |
| Buckets of power sums, changed by add items | Needs no guess, but a lookup must solve for the entries. Too obscure for a library that applications adapt. |

Chosen: sparse blocks of 8-byte slots that point to records elsewhere. A slot counts the entries that
probe past it, so one compare of the home slot proves absence. A removal decrements those counts with
add items, and so relies on no other slot. A slot also has its displacement and 19 hash bits, so a
split reads no records and can retry from the bytes that its failed compare returns.

## When to split

The wrong guess was that slot collisions would dominate. Stale block maps did: every split costs each
client that has the directory cached one failed compare.

Method: the clients of `bench fs` on the unit tests' in-memory cluster, with 16 nodes, 320 clients and
24 updates in flight. Each row adds one change to the row above. Values are the share of updates that
took more than one exchange, over each client's first 150 updates and over updates 750 to 900.

| Change | Early | Late |
|---|---|---|
| Split one block when a collision finds more than 24 entries in it | 17.9% | 7.4% |
| Decide by the directory's total, and split all blocks of a depth together | 18.5% | 5.7% |
| Also check when the cached total is too high; set-up creates the steady-state number of files and waits for its splits | 4.7% | 3.8% |

The second row gained little by itself: collisions alone notice an overloaded small directory late,
so the splits that set-up should have caused happened during the run.

The next rows are over each client's first 750 updates and the following 750.

| Change | Early | Late |
|---|---|---|
| Do not guess blocks that allocate items hand out (see filesystem-free-space.md); read the whole probe window only from the fourth attempt | 3.7% | 2.6% |
| The same with 12 entries per block | 5.0% | 2.3% |
| The same with 48 entries per block | 4.1% | 3.3% |
| 24 entries; start a split only from a block whose depth bound is too low (rejected: the bound is exact for half of the hashes, so splits come late) | 4.5% | 3.0% |
| 24 entries; the exact depth | 3.8% | 2.5% |
| `reserve_entries` for 8 times the expected entries | 0.38% | 0.32% |

No threshold gets below 1%: a lower one trades collisions for more splits. Reserving removes both. It
raised the blocks in use from 9,272 to 15,211 for 14,000 entries, so it suits busy directories and
not the cold bulk. The benchmark reserves by default, and `--reserve-factor 0` measures the other case.
Reserving automatically for directories with many collisions was not tried.

On real processes, at 16 nodes and 320 clients, exchanges per update went from 1.21 (first row, fresh
cluster) to 1.006.

## One shared directory

2,000 client processes, one node, closed loop, on an overloaded machine. The rate in one directory, as
a ratio to one directory per client:

| Version | Create and unlink | Only create |
|---|---|---|
| Before reservation, one split check per insertion into an overloaded directory | 0.78 to 1.06 | 0.45 |
| Final | 0.83 to 0.97 | 0.63 to 1.05 |

What remains is each client's first read of each pointer block of a large, growing directory.
