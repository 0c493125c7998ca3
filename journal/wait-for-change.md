# Waiting for a change

## Problem

Blocking file locks polled every 1 to 8 ms, and the task-queue example every millisecond. Applications had no other way.
4,000 such waiters send a node 500,000 requests a second, and still learn of a change milliseconds late.

## Options

| Option | Verdict |
|---|---|
| The primary parks a read until its bytes differ | Not built. It saves one round trip, but an attempt that stays open for hours holds back the confirmations of its client (S5), and every stage of the executor would have to know it. |
| The notice carries the new bytes | Not built. They may be undone, or come from a deposed primary, so the notice would need a dependency vector and a ballot check: a second implementation of the read. |
| Watches in the replicated state, with versions | Not built. It logs a record per wait, and the memory has no versions. |
| A watch that lives with its connection, a notice without data, and then an ordinary read | Chosen. No safety rule changes. The notice leaves before the sync, so the read's round trip overlaps it. |

The primary compares a watch with the current bytes when it arrives. A failover therefore needs no state: the client reads and watches
again. The price is that a change which is reverted before the read goes unseen, as with a futex.

The first plan read before it watched. Waiters on a range that keeps changing would then never reach the watch, and would be 4,000
closed-loop readers. With the watch first, the primary paces them all.

At the timeout the client reads once more. Returning the expected bytes without that would claim "unchanged" for a node that is down.

Results are always durable. With early reads, a rollback notice could name a read inside a wait that the application has never seen.

## The rate of notices

A wake-up costs the node four messages. Simulated, with 8 µs per message, three replicas, one closed-loop durable writer, and 4,000 waiters on its word
that wait again at once (`WaitersOfARangeThatKeepsChanging…` in `change_wait_test.cc`):

| Notices per ms | Commits in 2 s | Wake-ups per second |
|---|---|---|
| No waiter | 4,031 | |
| 16 | 3,214 | 15,900 |
| 8 | 3,765 | 8,000 |
| 4 | 3,918 | 4,000 |
| 2 | 3,973 | 2,000 |

One fixed rate of 4 would take a second to release a barrier of 4,000. So the rate is 16, and a notice counts four times if its range was
written again while it was queued. Such a condition also leaves the index. Otherwise each commit would visit one condition per
distinct expected value, up to one per waiter.

On an idle machine, those waiters raise the median latency of a real writer from 0.39 to 0.45 ms ([figures](../docs/performance-scenarios.md#waits-for-a-change)). An earlier run, at a load average above 150, could not
tell: the writer's median was 0.8 to 4.8 ms without waiters, and 3.2 to 5.8 ms with 4,000 on its word.

While nobody waits, a commit tests whether one hash map is empty.

## File locks

A waiter waits for the record of the conflicting lock, and for the record of its holder, whose expiry releases the lock long before a sweep
erases it. Polling had also restarted the liveness watcher after each heartbeat of the holder; that watcher now runs for as long as someone waits.
The flag that makes a holder pause before it locks again remains, because a holder that relocks at once still wins the race against a waiter's read.

## What the checks found

| Planted defect | Simulator |
|---|---|
| A closed connection does not restart its waits | 50 of 200 seeds fail with `missed_change`; 30% of the seeds have waits |
| An undo does not recheck the watches | None of 1,000 `rollback` seeds: the simulated waiters expect only durable bytes. `UndoIsAChange` scripts that case. |

The real-process test of Ctrl-C found a leak in the Python package. A signal that arrived during the first foreign call raised before the
call's handle was stored, so the call was never destroyed and its wait stayed at the node.
