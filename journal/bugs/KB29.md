# KB29: a hot compare loses goodput under overload (partly fixed)

Listed among the known limits of 0.3.0 by a model-run review.

The question was whether aborts and retries cause the loss. `bench hot --scenario compare --nodes-per-update 3 --clients 96
--timeout 700ms` ran twice with `--depth 512 --rate 7000` for 4 s, on a machine with a load average near 40. It committed 148 and 87
updates/s, against 408 to 1,195 in a closed loop.

A commit took 2.3 attempts. For about 28,000 timed operations per run, node 0 counted 32,400 and 37,647 failed compares, and 0 and 222 forced
aborts. That is little more than one failure per operation, so there is no abort storm.

`simulated_contention --private-nodes 2 --clients 96 --no-bystander --durable --replicas 3 --sync-us 3000` shows a part of the loss: 300 commits/s in a closed loop,
and 187 with `--rate 2000 --timeout-ms 700 --warm-up-ms 1500`. Early updates lose nothing, nor do updates of one node. The likely cause is that each failed first attempt logs votes on
the other participants, so that a commit waits for a sync in flight and then for its own.

**Change.** A client that has recently found a range contended sends the compares of a first attempt to their node alone (`request_compare_check`).
The simulation now makes 300 commits/s under overload too, which confirms that cause. If the compares pass, the update has taken one more round trip.

Real processes still miss the target of 80%. The same `bench hot` ran on four nodes of three replicas, for 2 s in a closed loop (1,250 to 1,460 commits/s) and then for 3 s at six times that rate.
Three alternating runs on a 32-core VM with a load average of 2 to 7:

| Version | Goodput, as a share of the closed loop |
|---|---|
| Before | 69%, 48%, 40% |
| After | 68%, 64%, 61% |

An earlier prototype that was not kept reached 71 to 85%.

**The rest is CPU time.** Each waiting update costs the hot node several messages, and the commit of the one update whose turn it is waits behind them. The simulation had charged nothing for a message.
With `--message-cpu-us` and syncs of 250 µs, it shows the loss:

| CPU time per message, µs | Closed loop, commits/s | Goodput at six times that | Attempts per commit |
|---|---|---|---|
| 0 | 1,640 | 100% | 3.4 |
| 10 | 1,270 | 89% | 4.0 |
| 20 | 1,008 | 65% | 5.4 |
| 30 | 826 | 23% | 14.6 |

Real processes agree: 80, 80 and 88% on an idle machine, and 41, 43 and 70% at load averages of 30 to 180 (a fourth run there gave 166%, because its closed loop was disturbed). Only shedding in the clients would remove that cost. It is not built.

**Tests.** `HotWordOverloadTest.DurableUpdatesOfThreeNodesKeepTheirGoodput`, and `GoodputSurvivesTheCpuTimeOfWaitingUpdates`, which expects the loss at 20 µs.
