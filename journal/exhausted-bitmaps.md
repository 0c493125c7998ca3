# Allocating from an exhausted bitmap

## Problem

`measure_scale.py --clients 4000 --depth 24 --proxy` timed out tens of thousands of updates per minute, and so did 16 in flight once the
[backlog was batched](overload.md#both-changes-exposed-a-convoy). Both had been taken for plain overload.

A temporary dump of node 0's requests every 3 s, by stage and by the pair of conflicting accesses, showed otherwise. Up to 11,000 allocate items waited
for a whole block bitmap, nearly all behind another waiter, and the oldest for 9.6 s. The backlog was never older than 1 s.

Zipf traffic keeps that node's blocks full. An allocate item that found too few bits queued as a write of the whole range, in order with the multi-node frees. Three things followed:

1. The queue alternated between frees and allocations, so each lock hold time, about 200 ms there, advanced it by a few requests.
2. Its waiters made every bit look taken, so later multi-node allocations joined it even when bits were clear.
3. Hardly any allocation failed, which is what sends the file system elsewhere. A failure needs a moment without holders, and each freed bit made another holder.

## Options

| Option | Verdict |
|---|---|
| Fail without waiting for the holders | Wrong: a holder may be a free that was already acknowledged, or an allocation that will abort. The simulator rejects it in 1,046 of 5,000 seeds. |
| Wait only for the holders of one moment, and let later frees pass | Not serializable. The failure follows a holder and precedes a later free, which may precede that holder on another node. |
| Treat the failure as a read, which runs first and delays only younger multi-node requests | Not built. Single-node frees keep supplying bits, so there is still no moment without holders. |
| These waiters go to the front of the queue, and every other update of the range waits (commit 00aed8c) | The holders finish, some waiters take the last bits, and the rest fail together. But see below. |
| They form a batch at the position of the first, which others join while that one waits | Fair, but batches multiplied under overload: allocations that had queued with bits in hand each started another. |
| The same, and any waiter up to 2 s younger joins | Chosen. A batch normally ends when its bits are taken, so the limit matters only if its members keep aborting. |

The independent check rejected the front of the queue, although the simulator and the large run had passed:

- A free that spans 16 exhausted bitmaps ran only when none had such a waiter, and timed out after 3 s.
- A young waiter stood before older ones, so the resolver saw no waiter older than its holder, and deadlocks lasted until the stall limit. With two-node reads of the bitmap, throughput fell to a fifth or a tenth. A member now reports its batch's priority.

The cost is that a single-node free of an exhausted bitmap can wait two hold times, or [longer if members keep aborting](promise-check-findings.md#the-delay-of-a-single-node-free), where it used to pass. Behind a vote that awaits a failed node, that wait would have no end.
The resolver therefore marks a holder as stalled, and single-node updates then pass again. The limit follows the measured decision time, because a fixed one would trigger under overload.

On a 16-bit bitmap with 36 Python sessions and short holds, three alternating runs of 5 s made 37,000 to 44,000 operations, against 40,000 to 46,000 before. More of them were failed allocations: single-node frees numbered about half,
and took 4.1 to 4.7 ms at the median instead of 1.2 to 1.4. So an application that only retries on one tiny bitmap is slower, and one that can go elsewhere no longer times out.

An item whose bits are only awaited, and not locked, now waits for those bits. Otherwise it would gain precedence over a waiting read without a shortage.

## Results

4,000 clients with 24 in flight behind a proxy, on an idle 32-core AMD EPYC VM. One run each; equal runs differ by a fifth in their rate.

| Step, each on top of the previous | Seconds | Thousands of updates/s | p99 | Timeouts | Forced aborts on node 0 |
|---|---|---|---|---|---|
| Before | 36 | 354 | 1.8 s | 16,613 | 51,157 |
| The front of the queue | 30 | 324 | 1.3 s | 1 | 876 |
| The file system leaves a node after two failed allocate items | 30 | 290 | 1.6 s | 0 | About 1,100 |
| The batched backlog | 60 | 390 | 1.2 s | 1 | Not counted |
| Instead of the front: batches that close with their leader | 60 | 279 | 2.5 s | 1,668 | 8,423 |
| Or that close after 2 s | 60 | 311 | 1.5 s | 1 | 1,780 |
| A batch queues behind no ordinary waiter, which could await a failed node | 60 | 308 | 1.9 s | 9 | Not counted |

The final code made 385,000 updates/s with one timeout. With 16 in flight, three alternating runs of 60 s made 356,000, 438,000 and 404,000 without a timeout, and 0.2.0
made 372,000, 383,000 and 387,000 with 0, 285 and 0: no gain in rate is established there. Four saturated nodes made 82,000 to 97,000, against 66,000 to 76,000.

Leaving the node was meant to remove the reads of whole bitmaps, which now cause most waits. They remain, since `mkdir` also searches for blocks. It stays because lock waits per commit fell from
0.035 to 0.029, and because of the timeouts below.

Three alternating runs of `--nodes 16 --clients 300 --depth 64 --zipf 1.2 --timeout 3s --duration 12s`:

| Step | Thousands of updates/s | Timeouts |
|---|---|---|
| Before | 65, 70, 77 | 8,041, 3,845, 4,991 |
| The front of the queue | 65, 68, 83 | 8,639, 7,001, 4,408 |
| Leaving the node | 67, 68, 78 | 5,800, 6,338, 2,618 |
| The batched backlog | 105, 107, 129 | 2,190, 1,934, 1,614 |

That small model does not show the convoy: its locks are held for about 15 ms. Its last timeouts are plain queueing, since 19,000 requests wait a second in the backlog and some operations need three exchanges.
