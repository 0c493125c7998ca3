# Durable failed compares

## Problem

Sessions that only asked for durable results incremented one word by compare and write. In 40 crashes of the node they got 25 rollback
notices, and 18 results showed bytes that never committed.

A failed compare that came with a reservation was acknowledged early in either mode, because the reservation lasted 5 ms and a sync could
outlast it. Both checkers had been written to this exception: they required `durable` only of *committed* results. The promise check also had no
session that was always durable, and none that retried a compare at once.

## Options

| Option | What a durable session sees |
|---|---|
| Early, as in 0.2.1 | Bytes that a crash can undo, and notices |
| Wait | Durable bytes. The reservation's 5 ms run during the sync. |
| Wait, and start the reservation's time when the bytes are durable (**kept**) | Durable bytes. The reservation ends after 100 ms in any case. |
| Speculate inside `execute_with_retry` only (not built) | See below. |

`minitx bench hot --scenario compare --clients 4 --depth 8 --duration 1s`, in three alternating runs on a 32-core VM that builds and tests kept at a load average
of 25 or more. Cells are commits/s per run. Every run verified its result, with no error. "One session" is `--clients 1 --depth 1` on the kept
version, which makes one commit per sync.

| Disk | Replicas | Nodes per update | 0.2.1 | Wait | Kept | Kept, `--ack early` | One session |
|---|---|---|---|---|---|---|---|
| `fault_disk`, 8 ms per sync | 1 | 1 | 1,951, 1,920, 1,921 | 120, 117, 117 | 119, 117, 117 | 15,613, 15,882, 15,178 | 119, 117, 118 |
| | 1 | 2 | 1,920, 1,920, 1,920 | 74, 75, 75 | 80, 80, 80 | 8,287, 8,093, 8,087 | |
| The VM's disk | 1 | 1 | 4,288, 6,257, 17,266 | 364, 511, 6,479 | 257, 278, 4,484 | 20,402, 17,394, 14,131 | 265, 341, 7,687 |
| | 1 | 2 | 3,307, 6,159, 5,287 | 274, 3,492, 3,199 | 308, 4,879, 4,437 | 3,600, 7,309, 7,516 | |
| | 3 | 1 | 14,492, 11,917, 16,009 | 4,900, 5,671, 4,648 | 4,963, 2,988, 1,136 | 10,183, 13,306, 9,353 | 5,878, 4,947, 7,419 |
| | 3 | 2 | 5,576, 7,479, 2,489 | 3,490, 3,121, 918 | 3,096, 3,703, 3,244 | 4,461, 6,123, 4,125 | |

The VM's disk was shared: one session's median latency on it moved between 0.1 and 4 ms from one run to the next. Its rows show the size of the cost, but cannot
rank the two waiting versions. Only the `fault_disk` rows are repeatable.

- **The cost is 16 to 24 times with 32 sessions and a sync of 8 ms, and mostly 1.3 to 4 times while the sync is fast.** 0.2.1 put many commits of one word into one sync. Now each commit needs
  the bytes of the previous one, so it waits for that one's sync. On one node the kept version reaches this limit, 117 of 118 per second. On two nodes it needs 1.5 syncs per commit; [reservations.md](reservations.md#one-and-a-half-syncs) has the cause.
- **Starting the reservation's time later saves attempts, not syncs.** At 8 ms, plain waiting took 2.86 to 2.90 attempts per commit on one node and 3.73 to 3.95 on two. The kept version takes 2.00 on both.
  The guess was that expired reservations would also cut the rate, as they do on two nodes (by 6%). On one node they do not: some waiter always has the durable bytes.
- A loop without contention is unchanged, since it has no failed compare.

## Why `execute_with_retry` does not speculate

The library could give its callback bytes that are not durable, restart the loop silently after a rollback, and wait for durability before it returns the callback's error. That
would run at most at the rate of the 0.2.1 column. But the callback is application code, and the library cannot undo what it does with the bytes.

`examples/task_queue.py` shows that this is no remote case. Its callback keeps the `actual` tail position, since positions only grow, and a later `pop_task` trusts it.
After a silent rollback that position is too high, and the pop returns a slot that nobody has written. 0.2.1 at least sent a notice.

A program that can handle a rollback has the fast loop already: `ack="early"`, followed by `wait_until_durable`. So the only speculation is the one that the caller asks for.

## What detects it now

| Check | On the old behaviour |
|---|---|
| Simulator, `unrequested_early_result`, with `--disable-rule durable_failures --profile rollback` | Fails 58 of 1,000 seeds |
| Promise check, `unrequested_early_result`, with one more session per client that is always durable and retries at once | Fails on 0.2.1 within four faults, with one replica and with three |
| `test_durable_results.py` | All four cases fail on 0.2.1 |
