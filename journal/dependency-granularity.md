# Dependency granularity

## Problem

Every node exchanges transactions with many others in each sync interval. If a node loses its unsynced
tail, everything that depends on the tail is undone, so the unit of dependency decides whether a crash
undoes ten updates or the whole cluster's last 200 ms.

## Options

`experiments/rollback_granularity.py` models 200 nodes, 4,000 sessions and 300,000 updates/s over Zipf 0.8
ranges. One node stops with one sync interval unpersisted, and is announced 200 ms later, after about
60,000 updates. 15 seeds. In the sparse mix, 70% of the updates have one participant, 24% two, and 6% three or four.
In the dense mix a node has about 50 peers per 10 ms. The model has no locks and
no network delay.

| Mix | Sync | Tracking | Undone, median (max) | Nodes | Delayed |
|---|---|---|---|---|---|
| sparse | 1 ms | per node (DPR) | 58980 (59337) | 200 | 0 |
| sparse | 1 ms | per range | 35313 (41371) | 200 | 0 |
| sparse | 1 ms | per range, limit of 3 syncs | 3 (19) | 4 | 43 |
| sparse | 1 ms | per range, limit of 2 syncs | 3 (19) | 4 | 43 |
| sparse | 1 ms | per range, limit of 1 sync | 3 (19) | 4 | 43 |
| sparse | 10 ms | per node (DPR) | 61356 (61924) | 200 | 0 |
| sparse | 10 ms | per range | 43114 (45712) | 200 | 0 |
| sparse | 10 ms | per range, limit of 3 syncs | 698 (1299) | 192 | 11213 |
| sparse | 10 ms | per range, limit of 2 syncs | 242 (553) | 132 | 5767 |
| sparse | 10 ms | per range, limit of 1 sync | 60 (166) | 40 | 2257 |
| dense | 1 ms | per node (DPR) | 59249 (59447) | 200 | 0 |
| dense | 1 ms | per range | 49950 (51913) | 200 | 0 |
| dense | 1 ms | per range, limit of 3 syncs | 9 (76) | 18 | 567 |
| dense | 1 ms | per range, limit of 2 syncs | 9 (76) | 18 | 567 |
| dense | 1 ms | per range, limit of 1 sync | 9 (76) | 18 | 567 |
| dense | 10 ms | per node (DPR) | 62022 (62194) | 200 | 0 |
| dense | 10 ms | per range | 54144 (55109) | 200 | 0 |
| dense | 10 ms | per range, limit of 3 syncs | 3092 (3575) | 200 | 34885 |
| dense | 10 ms | per range, limit of 2 syncs | 1403 (1752) | 200 | 26819 |
| dense | 10 ms | per range, limit of 1 sync | 336 (536) | 193 | 14856 |

Tracking ranges instead of nodes was expected to do most of the work. It does not: a session carries the
dependency to its next range, a hot range hands it to every session, and well over half of the updates are
still undone. The limit on the age of an inherited point is what contains the loss. It only helps with
ranges, because under per-node tracking it would stop every node.

## Choice

Dependencies follow the bit-level conflict relation, with an age limit of 3 syncs. The model favours a
tighter one, but on the real code that only costs latency (`rollback-depth.md`).

Two structures hold them on a primary, because the two kinds of dependency have different costs:

- A commit with an unpersisted point on another node can be undone while this node runs. It needs undo
  data, replicas need it too, and every conflicting request must inherit its points
  (`SpeculativeCommits`).
- A commit with only a local point is lost exactly when its log record is. It needs no undo data, and a
  later writer's own record supersedes the point. Only reads must find it (`UnpersistedWrites`, a ring
  that allocates nothing).

## Details that needed a decision

- **The age of a merged point.** Keeping the older of two origin times looks safe, but on a hot range the
  point then never gets younger, and early acknowledgments stop for good. The higher LSN keeps its own
  origin time, which already is the time of its node's oldest unpersisted record.
- **Ages in transit.** A receiver cannot know how long a request travelled. Each message instead carries
  a lower bound on the clock offset, from the last message in the other direction.
- **Loss hidden by a merge (S10).** Rather than test for loss at each call site, merging and pruning keep
  a lost point. The test is needed only when two ballots differ, so it costs nothing otherwise.
- **Undo of `maximize`.** Treating maxima as commuting for locks but ordered for dependencies would make
  undo a plain restore. It is wrong: two votes can be open at once, so the later commit does not inherit
  from the earlier. Undo recomputes the integer from the survivors instead.
